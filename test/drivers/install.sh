#!/usr/bin/env bash
# Installs the drivers that this directory tests, on Debian or Ubuntu. psql and pgbench come with PostgreSQL.
set -euo pipefail
cd "$(dirname "$0")/testdata"

packages=(python3-psycopg libpostgresql-jdbc-java ruby-activerecord ruby-pg)
command -v javac >/dev/null || packages+=(default-jdk-headless)
command -v npm >/dev/null || packages+=(npm)
if ! dpkg -s "${packages[@]}" >/dev/null 2>&1; then
  sudo=()
  [ "$(id -u)" -eq 0 ] || sudo=(sudo)
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${packages[@]}" >/dev/null
fi
npm install --no-audit --no-fund --no-package-lock --ignore-scripts --silent
