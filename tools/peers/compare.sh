#!/bin/bash
# Compares checks with PostgreSQL and Valkey on cores 0-5, and measures the transports alone at 10,000
# connections. docs/benchmarks.md describes the method. Run it from the repository's root, on Linux.
#
# usage: tools/peers/compare.sh [tessaly] [postgresql] [valkey] [transports]
set -euo pipefail

tokens=${TOKENS:-1000000}
duration=${DURATION:-10s}
first_port=${FIRST_PORT:-17600}
fixed_rate=30000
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
    printf "%-10s %-8s %8d %6.1f %5.1f %7.2f %7.2f %6d\n", name, scenario, value["checks_per_second"], value["server_cpu_us_per_check"],
      value["server_cpu_cores"], value["check_p50_ms"], value["check_p99_ms"], value["failed_count"] }'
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
  "$directory/tessaly" bench check --no-vault --gateway-cores 2 --write-rate 0 --tokens "$tokens" --warm-up 2s --duration "$duration" \
    --json "${@:2}" 2>"$directory/bench.log" | print_row tessaly "$1" || { cat "$directory/bench.log" >&2; exit 1; }
}

compare_tessaly() {
  go build -o "$directory/tessaly" ./cmd/tessaly
  measure_cluster batched --rate 0
  measure_cluster single --protocol grpc --connections 96 --rate 0 --concurrency 96
  measure_cluster fixed --protocol grpc --connections 96 --rate "$fixed_rate"
}

compare_postgresql() {
  local data=$directory/postgresql as_owner=()
  install -d -m 700 "$data"
  install -m 600 "$directory"/server.{crt,key} "$data"
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then
    chmod 711 "$directory"
    chown -R nobody "$data"
    as_owner=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
  fi
  "${as_owner[@]}" initdb --no-sync --auth trust --username postgres --locale C "$data/data" >/dev/null
  start_server 0-5 "$first_port" "${as_owner[@]}" postgres -D "$data/data" -h 127.0.0.1 -p "$first_port" -k '' -N 250 -B 4GB \
    --ssl=on --ssl_cert_file="$data/server.crt" --ssl_key_file="$data/server.key"
  until pg_isready -q -h 127.0.0.1 -p "$first_port"; do sleep 0.1; done
  run_peers export -system postgresql | psql -q -v ON_ERROR_STOP=1 -h 127.0.0.1 -p "$first_port" -U postgres \
    -c 'CREATE TABLE tokens (id bytea, value text)' -c '\copy tokens FROM pstdin' \
    -c 'ALTER TABLE tokens ADD PRIMARY KEY (id) INCLUDE (value)' -c 'VACUUM ANALYZE tokens' -c CHECKPOINT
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

# The layout is that of `tessaly bench check --protocol grpc --connections 10000`.
compare_transports() {
  local system index port cores_per_server=$(($(nproc) * 2 / 9))
  for system in tls grpcserver grpc-go; do
    for index in 0 1 2; do
      port=$((first_port + 7 + index))
      start_server "$((index * cores_per_server))-$(((index + 1) * cores_per_server - 1))" "$port" "$directory/peers" serve -system "$system" \
        -addresses "127.0.0.1:$port" -certificate "$directory/server.crt" -key "$directory/server.key"
    done
    measure_servers "$system" 10000 $((3 * cores_per_server)) -connections 10000 -rate 180000
    stop_servers
  done
}

go build -o "$directory/peers" ./tools/peers
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=peers -addext subjectAltName=IP:127.0.0.1 \
  -keyout "$directory/server.key" -out "$directory/server.crt" 2>/dev/null
(($#)) || set -- tessaly postgresql valkey transports
echo "system     scenario checks/s cpu_us cores  p50_ms  p99_ms failed"
for comparison in "$@"; do
  "compare_$comparison"
done
