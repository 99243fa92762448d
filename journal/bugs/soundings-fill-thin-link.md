# A node's extra tries fill a thin link, and it then refuses

Open. Found by a tester of the fix for [k21-late-notice](k21-late-notice.md), which brought it in.

## How it showed

Daemons served among 1,000 stand-ins under a floor of 800. Their uplinks were then policed (nft `limit rate over N kbytes/second drop`), and 160 prefixes went silent. These refused within two minutes, for 19 to 74 s at a stretch:

| Uplink | Last release | Before the extra tries | Now |
|---|---|---|---|
| 12 kB/s | 0 of 3 | 0 of 6 | 5 of 6 |
| 16 kB/s | 0 of 3 | 0 of 6 | 3 of 6 |
| 24 kB/s, or 1,000 | | 0 of 6 | 0 of 6 |

With 125 silent, none of 6 refused at 12 kB/s. The stand-ins return no token, so each answer costs a ping too, and they send no challenges.

## Cause

By reading: `reach/sound.go` holds its tries back only while replies are late. A policer drops without delay, so the 80 tries a second and their repeats cause the shortfall that they then count.

## Why the extra tries stay

A late notice of a cut can bias samples, and this costs only time. No fix was tried. The tries could stop while many challenges need a repeat.

## Test

`TestSoundingsLeaveAThinLinkServing`. The modelled node refuses with room for 28 to 37 packets a second, and without the extra tries it does not.
