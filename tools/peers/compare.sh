#!/bin/bash
# Compares checks with PostgreSQL and Valkey on cores 0-5, and measures the transports alone at 10,000
# connections. docs/benchmarks.md describes the method. Run it from the repository's root, on Linux.
#
# usage: tools/peers/compare.sh [tessaly] [postgresql] [valkey] [transports] [fleet] [fleet_postgresql] [stock]
#
# It needs Go, openssl, PostgreSQL 17 or later, Valkey with TLS and Debian's python3-grpcio. Its servers listen on
# 127.0.0.1 from FIRST_PORT, and are removed afterwards.
#
# Systems, without writes:
#   tessaly           three gateway-and-store nodes with two cores each
#   postgresql        one server with 4 GB of shared buffers; a check is a prepared index-only look-up
#   valkey            six instances, one per core, each with every token; a check is one GET
# Each of them runs three scenarios:
#   batched           closed loop, 8,192 checks in flight: the Go client's streams, or pipelines of 256 on 24 connections
#   single            closed loop, 96 connections with one check each
#   fixed             30,000 checks/s on 96 connections, open loop
# With the core sets of `tessaly bench check`; FLEET_CONNECTIONS and FLEET_RATE scale the last three:
#   transports        180,000 requests/s on 10,000 connections to a TLS echo, and to grpcserver and grpc-go with empty handlers
#   fleet             the fleet load with its writes; then its connections and rate against the TLS echo, as the limit
#   fleet_postgresql  the same against PostgreSQL, without writes or required scopes; it starts a process per connection
#   stock             a tenth of the fleet load through grpc-go, and a hundredth through 48 Python processes with grpcio,
#                     whose latency includes a socket to the generator
set -euo pipefail

tokens=${TOKENS:-1000000}
duration=${DURATION:-10s}
first_port=${FIRST_PORT:-17600}
fixed_rate=30000
fleet_connections=${FLEET_CONNECTIONS:-10000}
fleet_rate=${FLEET_RATE:-180000}
# The gateways of `tessaly bench check` have three fifths of the cores.
cores_per_gateway=$(($(nproc) / 5))
last_core=$(($(nproc) - 1))
expiry=$(($(date +%s) + 12 * 3600))
directory=$(mktemp -d)
pids=()
addresses=()

stop_servers() {
  if ((${#pids[@]})); then
    kill "${pids[@]}"
    wait "${pids[@]}" || true
  fi
  pids=() addresses=()
}
trap 'stop_servers; rm -rf "$directory"' EXIT

# start_server CORES PORT COMMAND... returns once the port accepts connections.
start_server() {
  taskset -c "$1" "${@:3}" >>"$directory/servers.log" 2>&1 &
  pids+=($!) addresses+=("127.0.0.1:$2")
  until (: </dev/tcp/127.0.0.1/"$2") 2>/dev/null; do
    kill -0 $! || { cat "$directory/servers.log" >&2; exit 1; }
    sleep 0.1
  done
}

# print_row SYSTEM SCENARIO formats the JSON report on its input.
print_row() {
  awk -F '[":, ]+' -v name="$1" -v scenario="$2" '!($2 in value) { value[$2] = $3 } END {
    printf "%-10s %-8s %8d %6.1f %5.1f %7.2f %7.2f %6d %9.1f %10.2f\n", name, scenario, value["checks_per_second"], value["server_cpu_us_per_check"],
      value["server_cpu_cores"], value["check_p50_ms"], value["check_p99_ms"], value["failed_count"],
      value["generator_cpu_us_per_check"], value["send_lag_p99_ms"] }'
}

run_peers() { "$directory/peers" "$1" -tokens "$tokens" -expiry "$expiry" "${@:2}"; }

# measure_servers SYSTEM SCENARIO FIRST_GENERATOR_CORE FLAGS...
measure_servers() {
  taskset -c "$3-$last_core" "$directory/peers" measure -tokens "$tokens" -expiry "$expiry" -system "$1" -duration "$duration" \
    -addresses "${addresses[*]}" -pids "${pids[*]}" -certificate "$directory/server.crt" "${@:4}" | print_row "$1" "$2"
}

measure_peer() {
  measure_servers "$1" batched 6 -connections 24 -concurrency 896 -batch 256
  measure_servers "$1" single 6
  measure_servers "$1" fixed 6 -rate "$fixed_rate"
  stop_servers
}

measure_cluster() {
  "$directory/tessaly" bench check --tokens "$tokens" --warm-up 2s --duration "$duration" \
    --json "${@:2}" 2>"$directory/bench.log" | print_row tessaly "$1" || { cat "$directory/bench.log" >&2; exit 1; }
}

compare_tessaly() {
  local flags=(--no-vault --gateway-cores 2 --write-rate 0)
  measure_cluster batched "${flags[@]}" --rate 0
  measure_cluster single "${flags[@]}" --protocol grpc --connections 96 --rate 0 --concurrency 96
  measure_cluster fixed "${flags[@]}" --protocol grpc --connections 96 --rate "$fixed_rate"
}

# start_postgresql CORES MAX_CONNECTIONS INDEX_CLAUSE [-fleet] returns once the table is loaded.
start_postgresql() {
  local data=$directory/postgresql as_owner=()
  rm -rf "$data"
  install -d -m 700 "$data"
  install -m 600 "$directory"/server.{crt,key} "$data"
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then
    chmod 711 "$directory"
    chown -R nobody "$data"
    as_owner=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
  fi
  "${as_owner[@]}" initdb --no-sync --auth trust --username postgres --locale C "$data/data" >/dev/null
  start_server "$1" "$first_port" "${as_owner[@]}" postgres -D "$data/data" -h 127.0.0.1 -p "$first_port" -k '' -N "$2" -B 4GB \
    --ssl=on --ssl_cert_file="$data/server.crt" --ssl_key_file="$data/server.key"
  until pg_isready -q -h 127.0.0.1 -p "$first_port"; do sleep 0.1; done
  run_peers export -system postgresql "${@:4}" | psql -q -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$first_port" -U postgres \
    -c 'CREATE TABLE tokens (id bytea, value text)' -c '\copy tokens FROM pstdin' \
    -c "ALTER TABLE tokens ADD PRIMARY KEY (id) $3" -c 'VACUUM ANALYZE tokens' -c CHECKPOINT
}

compare_postgresql() {
  start_postgresql 0-5 250 'INCLUDE (value)'
  measure_peer postgresql
}

# Valkey runs commands on one thread, so each core gets an instance with all tokens.
compare_valkey() {
  local core port
  run_peers export -system valkey >"$directory/valkey.resp"
  for core in {0..5}; do
    port=$((first_port + 1 + core))
    start_server "$core" "$port" valkey-server --bind 127.0.0.1 --port 0 --tls-port "$port" --tls-auth-clients no --save '' --dir "$directory" \
      --unixsocket "$directory/valkey$core" --tls-cert-file "$directory/server.crt" --tls-key-file "$directory/server.key"
  done
  printf '%s\n' "$directory"/valkey[0-5] | xargs -P 6 -I SOCKET sh -c 'valkey-cli -s SOCKET --pipe <"$0" >/dev/null' "$directory/valkey.resp"
  measure_peer valkey
}

# start_empty_servers SYSTEM starts three, on the core sets of the gateways.
start_empty_servers() {
  local index port
  for index in 0 1 2; do
    port=$((first_port + 7 + index))
    start_server "$((index * cores_per_gateway))-$(((index + 1) * cores_per_gateway - 1))" "$port" "$directory/peers" serve -system "$1" \
      -addresses "127.0.0.1:$port" -certificate "$directory/server.crt" -key "$directory/server.key"
  done
}

compare_transports() {
  local system
  for system in tls grpcserver grpc-go; do
    start_empty_servers "$system"
    measure_servers "$system" 10000 $((3 * cores_per_gateway)) -connections 10000 -rate 180000
    stop_servers
  done
}

measure_fleet() {
  measure_servers "$1" fleet $((3 * cores_per_gateway)) -fleet -connections "$fleet_connections" -rate "$fleet_rate"
  stop_servers
}

compare_fleet() {
  measure_cluster fleet --protocol fleet --dataset varied --connections "$fleet_connections" --rate "$fleet_rate" --write-rate $((fleet_rate / 30))
  start_empty_servers tls
  measure_fleet tls
}

# A varied row can exceed the size limit of an index entry, so the index does not include it.
compare_fleet_postgresql() {
  start_postgresql "0-$((3 * cores_per_gateway - 1))" $((fleet_connections + 100)) '' -fleet
  measure_fleet postgresql
}

compare_stock() {
  local flags=(-tessaly "$directory/tessaly" -duration "$duration")
  run_peers stock "${flags[@]}" -system grpc-go -connections $((fleet_connections / 10)) -rate $((fleet_rate / 10)) | print_row tessaly grpc-go
  run_peers stock "${flags[@]}" -system python -connections 48 -rate $((fleet_rate / 100)) | print_row tessaly python
}

go build -o "$directory" ./tools/peers ./cmd/tessaly
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=peers -addext subjectAltName=IP:127.0.0.1 \
  -keyout "$directory/server.key" -out "$directory/server.crt" 2>/dev/null
(($#)) || set -- tessaly postgresql valkey transports fleet stock
echo "system     scenario checks/s cpu_us cores  p50_ms  p99_ms failed client_us lag_p99_ms"
for comparison in "$@"; do
  "compare_$comparison"
done
