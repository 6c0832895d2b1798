#!/usr/bin/env bash
# https://github.com/xataio/pgstream/issues/576 (adapted): a text search value fails in a binary COPY.
# A saved search has only stop words, so its tsquery is empty. The move must copy it, or fail and name its table and row (docs/values.md).
# CONTROL=1 stores a search with a word.
. "$(dirname "$0")/../lib.sh"
search_text="the"; [ -z "${CONTROL:-}" ] || search_text="report"
start_cluster; create_fixture
run_on_cells "CREATE TABLE saved_search(id int PRIMARY KEY, org int NOT NULL, query tsquery)"
run_on_source "SET client_min_messages = warning" \
  "INSERT INTO saved_search VALUES (1, 1, 'invoice'), (4711, 1, plainto_tsquery('english', '$search_text'))" || exit
register_cells; start_move
if cellshift move wait 1 --phase ready --timeout 90s >/dev/null 2>&1; then
  run_cutover; expect_equal_tables saved_search
else
  error=$(get_move_field error)
  grep -q saved_search <<<"$error" && grep -q 4711 <<<"$error" || record_failure "expected an error with saved_search and its key 4711, got phase $(get_move_field phase): $error"
fi
finish_case
