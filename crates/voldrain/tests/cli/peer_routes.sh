# Checks `voldrain peer-routes` ($1) in an empty network namespace. The peers are in a second one.
voldrain=$1
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

wait_until() {
    for _ in $(seq 300); do
        "$@" && return
        sleep 0.1
    done
    echo "timed out waiting for: $*; the routes are:" >&2
    list_routes >&2
    return 1
}
list_routes() { { ip -oneline -4 route show proto 219; ip -oneline -6 route show proto 219; } | tr -s ' \t' ' '; }
has_route() { [[ $(list_routes | grep "^$1 ") == *"$2"*"rto_min lock 5ms quickack 1"* ]]; }
has_route_count() { [[ $(list_routes | wc -l) == "$1" ]]; }
has_own_namespace() { [[ $(readlink "/proc/$1/ns/net") != $(readlink /proc/self/ns/net) ]]; }
is_listening() { run_as_peer ss -Hltn "sport = $1" | grep -q .; }
run_as_peer() { nsenter --target "$peer_pid" --net "$@"; }
start_service() {
    "$voldrain" peer-routes --always --ports 4420 &
    service_pid=$!
}

# The peer listens on two ports and accepts nothing, which is enough to establish connections.
unshare --net perl -MIO::Socket::IP -e \
    '@sockets = map { IO::Socket::IP->new(LocalHost => "::", LocalPort => $_, Listen => 9) or die } 4420, 22; sleep' &
peer_pid=$!
wait_until has_own_namespace "$peer_pid"
ip link add name near type veth peer name far netns "$peer_pid"
ip link set dev lo up
ip link set dev near up
ip address add 192.0.2.1/24 dev near
ip address add 2001:db8::1/64 dev near nodad
run_as_peer ip link set dev lo up
run_as_peer ip link set dev far up
for address in 192.0.2.{2,3,4}/24 198.51.100.{1,2}/32; do run_as_peer ip address add "$address" dev far; done
run_as_peer ip address add 2001:db8::2/64 dev far nodad
ip route add default via 192.0.2.2 mtu 1400
ip route add 198.51.100.2 via 192.0.2.3 metric 500
original_routes=$(ip -4 route)
wait_until is_listening 22
exec 3<>/dev/tcp/192.0.2.2/4420 4<>/dev/tcp/198.51.100.1/4420 5<>/dev/tcp/2001:db8::2/4420
# Neither another port's peer nor an address with the operator's own route gets one.
exec 6<>/dev/tcp/192.0.2.4/22 7<>/dev/tcp/198.51.100.2/4420

start_service
wait_until has_route 192.0.2.2 'dev near scope link src 192.0.2.1'
wait_until has_route 198.51.100.1 'via 192.0.2.2 dev near metric 219 mtu 1400'
wait_until has_route 2001:db8::2 'dev near'
has_route_count 3

# An established connection takes the lower timeout.
has_low_timeout() {
    echo >&3
    ss -Htin dst 192.0.2.2 | grep -Eq ' rto:[0-9]{1,2} '
}
wait_until has_low_timeout

# A route that is right is left alone.
[[ -z $(timeout 2.5 ip monitor route | grep 'proto 219') ]]

ip route replace default nexthop via 192.0.2.3 nexthop via 192.0.2.4
is_multipath() { list_routes | grep -q '^198.51.100.1 .*rto_min.*nexthop via 192.0.2.3.*nexthop via 192.0.2.4'; }
wait_until is_multipath
ip route replace default via 192.0.2.2 mtu 1400

ip rule add table main suppress_prefixlength 0
wait_until has_route_count 0
ip rule delete table main suppress_prefixlength 0
wait_until has_route_count 3

# The next run removes what a killed one left, and a stopped one leaves nothing.
kill -KILL "$service_pid"
wait "$service_pid" || true
exec 4>&-
start_service
wait_until has_route_count 2
kill "$service_pid"
wait "$service_pid"
has_route_count 0
[[ $(ip -4 route) == "$original_routes" ]]
