#!/usr/bin/env bash
# Usage: build.sh OUTPUT_FILE TAG ARCHITECTURE
# Writes the container image and prints its digest. It needs only Go.
set -euo pipefail
tool_directory=$(dirname "$0")
build_directory=$(mktemp -d)
trap 'rm -r "$build_directory"' EXIT

go -C "$tool_directory" build -o "$build_directory/image" .
export CGO_ENABLED=0 GOOS=linux GOARCH=$3
go -C "$tool_directory/../.." build -trimpath -ldflags=-s -o "$build_directory/tessaly" ./cmd/tessaly
go -C "$tool_directory" build -trimpath -ldflags=-s -o "$build_directory/pause" ./pause
mkdir -p "$(dirname "$1")"
"$build_directory/image" -output "$1" -tag "$2" -architecture "$3" "$build_directory/tessaly" "$build_directory/pause"
