#!/bin/sh
# Checks what the Go tests cannot: the alert rules, the dashboard's queries, the Compose file, the package, its units and its manual.
# Needs promtool, jq, docker-compose (no engine), lintian, dpkg-deb and systemd-analyze.
set -eu
cd "$(dirname "$0")"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

promtool check rules alerts.yml
promtool test rules alerts_test.yml
jq '{groups: [{name: "dashboard", rules: [.panels[].targets[] | {alert: "Query", expr: .expr | gsub("\\$__rate_interval"; "1m")}]}]}' dashboard.json >"$scratch/queries.yml"
promtool check rules --lint none "$scratch/queries.yml"
docker-compose --file container/compose.yaml config --quiet

ARCHES=$(go env GOARCH) ./build.sh "$scratch"
lintian --allow-root --fail-on error,warning "$scratch"/*.deb

# A line that systemd ignores is only a message, so any output is a failure.
dpkg-deb --extract "$scratch"/*.deb "$scratch/root"
for unit in *.service *.timer; do
	sed "s|=/usr/bin/|=$scratch/root/usr/bin/|" "$scratch/root/usr/lib/systemd/system/$unit" >"$scratch/$unit"
done
if MANPATH="$scratch/root/usr/share/man" systemd-analyze verify "$scratch"/*.service "$scratch"/*.timer 2>&1 | grep peersample; then
	exit 1
fi

# Every relative link of the packaged manual must lead to a file beside it.
cd "$scratch/root/usr/share/doc/peersample"
links=$(zcat --force ./*.md NEWS.gz | grep -oE '\]\([^):#]+[)#]' | tr -d ']()#' | sort -u)
[ -n "$links" ]
for link in $links; do
	if [ "$link" != "${link##*/}" ] || [ ! -f "$link" ]; then
		echo "a link leads outside the package: $link" >&2
		exit 1
	fi
done
