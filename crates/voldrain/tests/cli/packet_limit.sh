# Runs in a network namespace of its own. $1 is the voldrain executable, and $2 an empty directory.
voldrain=$1
cd "$2"
ip link set lo up
trap '"$voldrain" cluster down --dir cluster' EXIT
"$voldrain" cluster up --dir cluster --nodes 3
# Each packet counts as over 40,000 bytes, which allows about 3,000 a second.
tc qdisc add dev lo root stab overhead 40000 tbf rate 1gbit burst 200k latency 2s
# It fails if a request is never answered, or a read is wrong.
"$voldrain" --config cluster/config.toml bench io --no-disk --shapes mixed --volumes 12 --hosts 12 --volume-size 1MiB \
  --depth 48 --duration 3s
tc qdisc delete dev lo root
for address in $("$voldrain" cluster status --dir cluster | grep ^node | grep -oE '127[0-9.]+:[0-9]+'); do
  curl --silent --noproxy '*' "http://$address/metrics" | grep '^voldrain_node_held_sends_total [1-9]'
done
