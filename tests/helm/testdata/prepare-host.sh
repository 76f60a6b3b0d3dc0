# Usage: prepare-host.sh HOST_IP API_URL LAYER_FILE
# Sets up the test's network and mount namespaces, and the files of the control plane.
set -euo pipefail
mount -t tmpfs tmpfs /run
echo "nameserver $1" >resolv.conf
# The file may be a symbolic link into /run.
resolver_file=$(readlink -m /etc/resolv.conf)
[[ $resolver_file != /run/* ]] || install -D /dev/null "$resolver_file"
mount --bind resolv.conf "$resolver_file"
ip link set lo up
# Without an address of its own, a bridge changes its address as ports come and go.
ip link add name bridge0 address 02:00:00:00:00:01 up type bridge
ip address add "$1/24" dev bridge0

mkdir -p image/etc image/proc
tar -xz --no-same-owner -C image <"$3"
cp resolv.conf image/etc/

openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=api -addext subjectAltName=IP:127.0.0.1 -keyout api.key -out api.crt
echo "$(<token),admin,admin,system:masters" >tokens.csv
cat >kubeconfig <<END
apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: test}}]
clusters: [{name: test, cluster: {server: "$2", certificate-authority: api.crt}}]
users: [{name: test, user: {token: "$(<token)"}}]
END
