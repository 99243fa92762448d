# A flood can displace awaited votes

Open. Found by a tester of the polls.

Pulses of junk cost polls of 250 ms 5% of their votes. Only the peers of the sampler's requests get queues of their own.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It gives queues to the peers of open polls too. It was not tried on real daemons.

`TestInAFloodThePeersOfOpenPollsHaveQueuesOfTheirOwn` shows the cause.
