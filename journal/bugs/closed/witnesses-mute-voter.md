# Attackers in a tenth could mute a voter that draws fast

Fixed. Found by a tester of losses, after a review had shown the cause.

Honest callers got about 1% of the votes of a node with 320 draws a second, for a minute, though its link had no limit. Witnesses were picked from the last 128 winners by arrival. Attackers held their answers and released them just before a pick, so they were 8 to 12 of the twelve, and timed the link as they liked.

Witnesses now come from random seats, of which no timing gets a peer more. A node that refuses keeps to its last pick from when it served, since its seats may then be few or unfair. On real daemons attackers got 10% of the pings, and honest callers every vote.

The cost: a witness may have been verified half a minute ago, so after a loss some are dead, and a trial tells nothing until seven answer.

`TestAPeerWhoseAnswersComeTogetherIsNotMostOfTheWitnesses` failed without the fix.
