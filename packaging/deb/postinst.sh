#!/bin/sh
set -e
[ "$1" = configure ] || exit 0

adduser --quiet --system --group --home /nonexistent --no-create-home peersample

# A first install starts nothing: the node has no network to join yet.
if [ -z "${2:-}" ]; then
	echo "Name your network and its seeds in /etc/peersample/peersample.toml, then run:"
	echo "  systemctl enable --now peersample"
fi
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart peersample.service || echo "peersample did not restart: see journalctl -u peersample" >&2
fi
