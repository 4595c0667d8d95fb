#!/usr/bin/env bash
# Runs go-ethereum and Quayside in turn on the same cores, three times each.
# Usage: bench/gethpeer/compare.sh [CORES], where CORES is a list for taskset.
set -euo pipefail
cores=${1:-0-7}
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

go build -o "$work/gethpeer" .
(cd ../.. && go build -o "$work/quayside" ./cmd/quayside)
"$work/gethpeer" -dir "$work/chain" -generate-only
for _ in 1 2 3; do
	taskset -c "$cores" "$work/gethpeer" -dir "$work/chain"
	taskset -c "$cores" "$work/quayside" bench replay --mix transfers --json
done
