# A reinstall leaves the timer stopped

Fixed. Found by a tester of faults that other projects have had.

## How it showed

After a removal and an install only the service ran.

## Cause

The removal stopped both units, and the install started one. The timer also skipped a day if its host was off or its daemon was restarting.

## Fix

The install starts an enabled timer. The unit is persistent, and `network update` exits with 1 if the daemon is away.

## Tests

`TestTheTimerTriesAgainIfTheDaemonIsAway`, and `TestTheTimerOutlastsAReinstallAndAHostThatIsOff`, which only reads the files. Nothing ran under systemd.

## Cost

A wrong `--api` also gives "try later".
