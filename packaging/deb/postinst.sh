#!/bin/sh
set -e
[ "$1" = configure ] || exit 0

adduser --quiet --system --group --home /nonexistent --no-create-home peersample

# Both files are meant to be edited or replaced. As conffiles they would stop
# an upgrade with a question whenever a comment in them changed.
for file in peersample.toml network.toml; do
	[ -e "/etc/peersample/$file" ] || install -m 644 "/usr/share/peersample/$file" /etc/peersample/
done

[ ! -d /run/systemd/system ] || systemctl daemon-reload

if [ -z "${2:-}" ]; then
	# A first install starts nothing: the node has no network to join yet.
	echo "Copy the file that your network publishes to /etc/peersample/network.toml, then run:"
	echo "  systemctl enable --now peersample"
elif ! (cd /etc/peersample && runuser -u peersample -- peersample check --quiet --config peersample.toml --network-file network.toml --state /var/lib/peersample); then
	echo "A running peersample stays on the old version. Mend the settings in /etc/peersample, then run:" >&2
	echo "  systemctl restart peersample" >&2
elif [ -d /run/systemd/system ]; then
	# This also starts an enabled service that a removal has stopped. A disabled one stays stopped.
	deb-systemd-invoke restart peersample.service || echo "peersample did not restart: see journalctl -u peersample" >&2
fi

# A removal stops the timer too. This starts it only if it is enabled, and whatever has become of the service.
if [ -n "${2:-}" ] && [ -d /run/systemd/system ]; then
	deb-systemd-invoke start peersample-update.timer || echo "peersample-update.timer did not start: see journalctl -u peersample-update.timer" >&2
fi
