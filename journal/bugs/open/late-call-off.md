# A call-off that spreads only after the date stops every node

Open for a node that goes away just after the command. Found by a tester of the operator's tools.

## How it showed

A publisher called a change off at a node that was cut off. The others changed on the date. Then his node returned, its file won, and none of 19 served.

## Cause

A person's file beats the timer's on the unit, and a node that has changed does not go back.

## What is mended

`publish` [doubts such a file](../closed/new-date-undoes-accepted-loss.md) at a node that refuses. One that serves passes it on within seconds, unless it stops first.

## What was considered

A file with a former unit could lose to one with a later `unit-since`. But the nodes that have the call-off rightly refuse the timer's file that says so, and would stay apart. It was not built. The cure is to publish the new unit and its floor with `network set --force`.

## Test

`TestACallOffThatComesAfterTheDateStopsNoNode`, which is expected to fail.
