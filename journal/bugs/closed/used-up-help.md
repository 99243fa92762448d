# One address can move homes to their closed port

Fixed. Found by a tester of the fix of stranger-picks-port.

## How it showed

Among 14 public daemons, one address asked each for a knock ten times a second. Homes that forward 7946, and whose packets leave by 41000, moved to 41000, and `status` called that reachable. They were still sampled, through the holes that their own calls keep open.

## Cause

Knocks and the pings of a guess shared one ration at each peer ([they no longer do](knocks-use-up-guesses.md)), and a peer that has none left counts as one that stayed away. A prefix had first call on that ration once an hour, and in a small network a home comes to each peer far more often.

## Fix

For help that goes to the caller's own address, a prefix has first call again after a time that grows with the network: 1.6 s among 14 prefixes, and 14 minutes among 6,000. Attackers in an eighth of them can then use at most half of the reserve. A peer gives no more help in all.

## Test

`TestLoudCallersLeaveAHomeThePingsOfItsGuess`. Without the fix a home among 14 got 3 pings of 515.

## Cost

Peers of earlier releases still run out. So do all, for an attacker in the home's own prefix, who takes each of its turns. A tester showed that: the home stayed at its closed port, which `status` called reachable, and was still sampled through the holes of its own calls. Once a knock has got in at the forwarded port, `status` now says "not known" of the other (`TestAStrangerAtTheForwardedPortCannotHaveAnotherCalledReachable`).
