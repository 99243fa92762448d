#!/usr/bin/env bash
# Builds and lints the package in a copy of this folder, installs its tarball in an empty project, and tests it there.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

tar -cC "$root" --exclude={node_modules,dist,out,gen,'*.tgz'} typescript api/buf.yaml api/peersample | tar -xC "$scratch"
cd "$scratch/typescript"
npm ci --ignore-scripts --no-audit --no-fund --prefer-offline
npm run lint
npm pack --loglevel warn

mkdir "$scratch/user"
cp -r test example tsconfig.json "$scratch/user"
cd "$scratch/user"
echo '{"type": "module"}' >package.json
npm install --offline --no-audit --no-fund ../typescript/peersample-*.tgz
../typescript/node_modules/.bin/tsc -p test --typeRoots ../typescript/node_modules/@types
node --test --test-timeout 60000 --test-reporter spec out/test/*.test.js
go -C "$root" test ./test/contract -count 1 -run TypeScript -typescript "$PWD/out/test"
