# `gossip.New` does not take what plain gossipsub takes

Fixed. Found by a tester who tried other projects' bugs.

| How it showed | Cause | Fix |
|---|---|---|
| `Topic.SetScoreParams` ended the process with a panic | Scoring is always on, and its map of topics was nil | It is made |
| `WithPeerScoreInspect` was refused | It must follow the score, which came last so as to override the application's | An option that is refused is applied again after the overrides |
| A neighbour on the blacklist cost 240 warnings in 30 s | A session prompted gossipsub at each heartbeat, until that opened a stream | The gap between prompts doubles, up to 10 minutes, and across sessions |

Putting the application's options last was not built. A `WithPeerScore` among them would then let callers into the mesh. For the like reason `WithDirectConnectTicks` is still overridden, which `New` now says. Gossipsub shows nobody its blacklist, so a ban can't be told from a slow start.

## Tests

`TestATopicCanBeScoredLaterAndScoresCanBeInspected` and `TestABannedNeighbourCostsFewWarningsAndComesBackAfterItsBan`.

## Cost

A neighbour whose ban has run out can stay out for as long again, and at most 10 minutes.
