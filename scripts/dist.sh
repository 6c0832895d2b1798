#!/usr/bin/env bash
# Builds one release archive per platform, and their checksums.
#
#   VERSION           the release's version; the default is `git describe`
#   PLATFORMS         space-separated OS/ARCH pairs
#   OUTPUT_DIRECTORY  the default is dist
set -euo pipefail
cd "$(dirname "$0")/.."

version=${VERSION:-$(git describe --tags --match 'v[0-9]*' --always --dirty 2>/dev/null || echo devel)}
platforms=${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}
output_directory=${OUTPUT_DIRECTORY:-dist}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# build_binary OS ARCH OUTPUT_FILE
build_binary() {
  CGO_ENABLED=0 GOOS=$1 GOARCH=$2 go build -trimpath -ldflags "-s -w -X github.com/cellshift/cellshift/internal/util/buildinfo.release=$version" -o "$3" ./cmd/cellshift
}

common_directory=$staging_directory/common
mkdir -p "$output_directory" "$common_directory/completions"
cp -R CHANGELOG.md LICENSE README.md deploy docs examples "$common_directory"

host_binary=$staging_directory/cellshift
build_binary "$(go env GOHOSTOS)" "$(go env GOHOSTARCH)" "$host_binary"
"$host_binary" completion bash >"$common_directory/completions/cellshift.bash"
"$host_binary" completion zsh >"$common_directory/completions/_cellshift"
"$host_binary" completion fish >"$common_directory/completions/cellshift.fish"

archives=()
for platform in $platforms; do
  name=cellshift-$version-${platform/\//-}
  cp -R "$common_directory" "$staging_directory/$name"
  build_binary "${platform%/*}" "${platform#*/}" "$staging_directory/$name/cellshift"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
  echo "$output_directory/$name.tar.gz"
done

cd "$output_directory"
if command -v sha256sum >/dev/null; then
  sha256sum "${archives[@]}" >SHA256SUMS
else
  shasum -a 256 "${archives[@]}" >SHA256SUMS
fi
