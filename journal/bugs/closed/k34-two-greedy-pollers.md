# Two processes take all places for polls

Fixed. It was what remained of [polls-lockout](polls-lockout.md).

## How it showed

One took 7,168 places, and the next the other 1,024.

## Cause

The share was for one process, and nothing was kept from two.

## Fix

Each process must leave free a seventh of what it holds, and of the open calls a sixteenth. One still gets 7,168; a second then gets 896, and leaves 128.

## Tests

`TestGreedyProcessesLeavePlacesForAnothersPolls`.

## Cost

Beside a process with its whole share, a poll of over 896 is refused. Several processes that keep what they took in turn still leave little. Polls of the program that embeds the server are not counted.
