# Attackers in a tenth can mute a voter that draws fast

Open. Found by a tester of the polls.

Honest callers got about 1% of its votes for a minute. Witnesses are the last 128 winners by arrival, and attackers answer in bunches.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It picks witnesses from the seats. With it, the case passed on real daemons.

`TestAPeerWhoseAnswersComeTogetherIsNotMostOfTheWitnesses` shows the cause.
