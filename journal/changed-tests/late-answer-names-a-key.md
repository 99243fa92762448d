# The judge learns a key from an answer that comes too late

A second reader's verdict on c95f979b, which changes `Edge.answered`.

**As strict.** A late answer still gives no handshake. It only says whose the later short answers are, and each of those must match a challenge of the last 30 s. So no sample passes that has no fresh handshake at its address.

- The key is taken only from an answer that is not marked hostile, so from an honest node or a fake's rightly proved one. A node that put a short answer down to any other key is still found out.
- Of several late answers the last names the key, where the node takes the first. For a fake that changes keys that can only raise a false alarm, and on the testbed the notary states such keys.
- The new test has both halves: the late answer is no handshake, and the short one has its key.
- That this was the cause of the three unverified samples on 16 hosts is inferred from that node's waits. The run kept no trace.
