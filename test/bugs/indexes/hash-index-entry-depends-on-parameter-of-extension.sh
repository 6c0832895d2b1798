#!/usr/bin/env bash
# index-entry-depends-on-parameter-of-extension for an index that is no B-tree.
METHOD=hash exec "$(dirname "$0")/index-entry-depends-on-parameter-of-extension.sh"
