# One verdict on the floor

## The problem

A trial grew a network from 8 to 100 nodes and then took a third away. The census said "publish 80", and two minutes later suggested 16. One status line said both "raise the floor" and "do not raise the floor".
With 8 live and 8 required nothing warned, and once "the floor of 8 suits 7 live prefixes". The history showed 0 live prefixes in a halt in which 66 answered, and the alert that the manual called the first in a loss never became pending.

There were three rules: the status's, the census's, and the signal of sudden growth, which each of the other two appended or obeyed in its own way.

## Causes

| Seen | Cause |
|---|---|
| 80, then 16 | The census's count follows a change within 20 s. The signal of growth needed eight half-minute points, and then a mean of four. In between, the census advised following a growth that it would soon warn of. And the suggestion ignored the floor in force |
| Both advices in a line | Two sentences from two rules |
| No warning at 8 of 8 | The rule left out the lowest floor, since "lower it" would be no advice. But the finding was true, and only the cure differs |
| 0 in a halt | One field meant both "how many" and "do not compare this point" |
| The alert | In a halt the status judged the floor against the usual size, so as not to suggest lowering it in a split. A sudden loss thus went from "right" to "right" |

## The choice

`floor.Judge(floor, live, lasting)` gives two things that were mixed. The **finding** compares two numbers and nothing else, so a warning can't contradict the figures beside it. The **action** is one of five, and a sudden growth
enters only as a smaller `lasting`. A property test says that following a verdict ends it.

A growth that by itself makes a right floor too low (14%) is now signalled from the first point of history on. Slighter growth still takes eight points.

We considered taking `lasting` from the gate's usual size, which would have removed the census's own trend. It rises after 50 s in a young node, so a publisher's fresh node would have advised following a visit.

## What is left

A node that starts after a growth has no history, and advises following it. The status counts by the gate's estimate and the census by its own draws, so near a threshold they can differ. The status therefore names no number to publish.
