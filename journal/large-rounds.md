# Calls for 1,000 peers

[plain-api.md](plain-api.md) deleted the hand-written API, and large calls became 4 to 7 times slower. The profile had three causes: protojson, repeats that were encoded and parsed one by one, and about 450 KB of garbage for each call.

`BenchmarkDaemon`, the three commits side by side on a busy machine, twice. Each cell is the daemon's CPU, and then the median wait, in µs:

| 1,000 peers | a150881 | db8106c | After 0155e27 |
|---|---|---|---|
| Go client | 312, 307; 784, 745 | 1,418, 1,452; 3,959, 4,203 | 841, 863; 1,968, 2,096 |
| JSON | 410, 413; 1,290, 1,216 | 4,228, 4,123; 6,141, 5,548 | 1,036, 1,026; 1,907, 1,939 |
| Stream | 394, 390; 1,017, 1,032 | 1,227, 1,195; 3,397, 2,892 | 633, 726; 1,322, 1,410 |
| gRPC | 1,075, 1,118; 3,155, 2,836 | 1,895, 1,704; 4,573, 3,770 | 1,426, 1,404; 3,651, 3,556 |

The Go client is still 2.6 times slower than at a150881, and JSON 1.5 times. Most of what is left is net/http and Connect, which cost a call for 20 peers as much: 1,240 to 1,440 µs against 350. Only the deleted shortcut avoided that.
The benchmark has under 200 prefixes. A full-size view has 420, so it has fewer repeats to save.

Two things were built and dropped, neither committed:

- **A client codec that recognises repeated bytes.** It took the wait from 2,928 to 2,650 µs, in 100 lines. Not sending the repeats does more in 30.
- **Making calls on the caller's goroutine**, without `http.Transport`. It saved 8% at 20 peers and 2% at 1,000.
