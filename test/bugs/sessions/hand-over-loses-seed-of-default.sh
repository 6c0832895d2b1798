#!/usr/bin/env bash
# As hand-over-loses-hidden-seed.sh, but a column's default seeds random(), which the catalog shows.
schema_sql="ALTER TABLE proj ALTER body SET DEFAULT setseed(0.5)::text"
seed_sql="INSERT INTO proj(id, org) VALUES (1, 1) ON CONFLICT DO NOTHING"
queue_timeout=3s
. "$(dirname "$0")/hand-over-loses-hidden-seed.sh"
