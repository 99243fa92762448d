# A flood displaced awaited votes

Fixed. Found by a tester of the polls.

Pulses of junk from one address cost polls of 250 ms 5% of their votes. Only the peers of the sampler's requests got queues of their own.

The peers of open polls now get those that the sampler leaves of its 512, the oldest polls first. On real daemons 917 overflows cost none of 4,800 votes, and no repeat. A node that awaits over 512 peers at once still shares the common queue among the rest.

The tester also saw by reading that a queue was closed unread, with whatever had come during that step. One that holds a packet now outlasts up to two more calls. The bound keeps a peer from holding its queue open by writing to it.

The cost, only during a flood: a socket is opened and closed for each peer that is asked.

`TestInAFloodThePeersOfOpenPollsHaveQueuesOfTheirOwn` failed without the fix. `TestAQueueIsReadBeforeItIsClosedButNoPeerKeepsItOpen` covers the closing.
