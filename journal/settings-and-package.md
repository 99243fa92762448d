# A network's file, and upgrades that ask nothing

The floor is a network's decision and changes over time, so volunteers must be able to replace it without thought. The package had one file, a conffile,
in which they had copied the network's name, seeds and perhaps a floor among their own settings.

## Which file wins

| Option | Result |
|---|---|
| Two `--config` files, the volunteer's last, as is usual | Every existing install has an old floor in its own file. It would silently outlive each floor that the network published. |
| The same, with the upgrade moving three keys across | A shell script would edit a user's TOML, with its multi-line lists, byte-order marks and letter case. Debian's policy also forbids editing a conffile. |
| Two `--config` files, the network's last | No migration. But a downloaded file could set `api` to a public TCP port, or replace the service key. |
| `--network-file`, read last, and limited to the network's keys | Chosen. It costs one flag and a tag on each field. A volunteer who wants another floor uses the environment or a flag. |

These were weighed by reasoning; only the last was built. Seeds add up from every source, since no seed can make a node serve unfairly.

## Upgrades

- dpkg stops to ask when a conffile that the user edited has also changed in the package, and every install has edited this one. So neither file is a conffile now:
  `postinst` copies a template if the file is missing. The cost is that old installs keep old comments.
- The floor became required, so a plain restart would have turned an unattended upgrade into an outage. `postinst` runs the new `peersample check` first, and leaves the old process running if that fails.
  A reboot still stops such a node, with the error in the journal.
- The worry was that the new unit's `WatchdogSec` would apply to that old process, which never feeds it. Under systemd 252 it does not: it ran on for the 70 s that `packaging/lifecycle.sh` waits.

## Reloading

SIGHUP builds the settings again from the defaults, checks all of them and both maps, and only then applies any. A changed network name or prefix length refuses the whole reload, because the floor beside it
counts something else. SIGHUP also undoes a floor set through the API; the other choice, applying only what changed in the file, would leave no way to tell the floor in force from the files.

Kubernetes sets `PEERSAMPLE_SERVICE_PORT` in every pod of a namespace that has a Service named `peersample`, which is also the natural variable for `service-port`. The node would have signed the wrong port.
It always sets `PEERSAMPLE_SERVICE_HOST` with it, so the daemon refuses to start on seeing that, and names the remedy.

## The log

The reported fault was a closed pipe: Go exits on SIGPIPE for standard error. Ignoring the signal leaves the other half of the kind, a pipe that is full, on which the first line of the log blocks the daemon.
Lines now go through a bounded queue, and a count of the lost ones is logged afterwards. With either measure removed, `TestTroubleWithTheLogDoesNotStopTheDaemon` hangs.

## Wrong guesses

- The test of reloading maps waited for the word "reloaded", which "not reloaded" also contains. It was found because the test's map was invalid and the next step timed out.
- The test of a lasting loss first assumed that a node knows the usual size as soon as it serves. That takes 90 s, and without the wait the test would pass even if a lower floor did not reset the size.
  On the earlier core all three ways of lowering the floor still refused after 60 s. Now 18 survivors of 30 all serve after about 5 s.

## What was run

`packaging/lifecycle.sh` ran on Debian 12 under QEMU, with real systemd and no network. The image was built by buildah, with a local stand-in for the `golang` base, and its root was run read-only
in a chroot as user 65532. The Compose file was only parsed, the Kubernetes file only decoded strictly against the 1.29 types, and the dashboard's queries were run by Prometheus but never drawn by Grafana.
