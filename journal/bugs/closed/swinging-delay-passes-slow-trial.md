# After a swinging delay, a voter with room withholds its votes

Fixed for the time after the swing, and wholly since [the slow trials were deleted](../../stated-uplink.md). Found by a tester of the clients.

## How it showed

For 20 s a voter's round trip swung between 750 and 1,200 ms, with a period of about 1.6 s. For 45 s after that, 3 of 12 such voters gave 30 to 55% of their votes, though no link had a limit. All 12 now give every vote, after each of six swings.

## Cause

[Slow trials](reordering-hides-a-full-link.md) follow each other at about that period, so two met the same falling phase and agreed on a limit. Only a slow trial beyond it can lift such a limit, and that came after 45 s.

## Fix

That trial now also comes as soon as pings are prompt, until one has renewed the limit. A second tester let the swing fade, to 200 ms for 10 s. That trial could then renew the limit by chance, and three voters gave 28 to 64% for 45 s. So the first renewal is now tried again after 10 s. The script now gives every vote at 14 voters after six fades.

A swing can still set a limit while it lasts, but no vote makes the default timeout then.

## Cost

A link that is really full and reorders packets has two more slow trials. With the first, over four seeds, six such links carried from 3 points less of what fits to 5 more. With the second, two links carried 80% of what fits over six seeds, for 83%. The worst case had 71%.

## Test

`TestALinkWithRoomGivesItsVotesSoonAfterItsDelayHasSwung` wants 99% from 10 s after each swing, for 16 periods. Before the fix six of them gave 14 to 27% from 5 s on. Its first form wanted 95% from then, which two seeds of four missed by up to a point.

`TestALinkWithRoomGivesItsVotesSoonAfterASwingHasFaded` wants the same from 20 s after a fade. Without the second trial, four periods gave 15 to 30%.
