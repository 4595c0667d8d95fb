#!/usr/bin/env bash
# Times the field kernels that lost. BenchmarkKernels in internal/core/vector times the winner.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go -C "$here/../../internal/core/vector/gen" run "$here/gen.go" -out "$work/kernels.s" -stubs "$work/kernels.go" -pkg main
tail -n +3 "$here/main.go" >"$work/main.go"
cd "$work"
go mod init losers 2>/dev/null
go run .
