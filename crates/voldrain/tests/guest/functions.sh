# Available to every script in the guest. The test that runs a script enforces its timeout.

wait_until() {
    until "$@"; do sleep 0.1; done
}

# Prints the block device of the namespace with UUID $1.
find_device() {
    local file
    file=$(grep -ls "$1" /sys/class/nvme-subsystem/*/nvme*n*/uuid) || return
    echo "/dev/$(echo "$file" | cut -d/ -f6)"
}

get_path_count() {
    local files=(/sys/class/nvme/nvme*/nvme*c*n*/ana_state)
    if [ -e "${files[0]}" ]; then echo ${#files[@]}; else echo 0; fi
}

has_path_count() {
    [ "$(get_path_count)" = "$1" ]
}

has_device() {
    find_device "$1" >/dev/null
}

are_controllers_live() {
    ! grep -qv live /sys/class/nvme/*/state
}

# Whether the kernel log has at least $1 lines that match $2.
has_logged() {
    [ "$(dmesg | grep -c "$2")" -ge "$1" ]
}

has_size() {
    [ "$(blockdev --getsize64 "$1")" = "$2" ]
}

# Repeats a command in the background with the iteration number as last argument, until stop_loops.
start_loop() {
    local name=$1
    shift
    (
        set +e
        iteration=0 status=0
        while [ $status = 0 ] && [ ! -e /tmp/stop ]; do
            (set -e; "$@" $((iteration + 1)))
            status=$?
            iteration=$((iteration + 1))
            echo $iteration >"/tmp/$name.count"
        done
        echo $status >"/tmp/$name.status"
    ) >"/tmp/$name.log" 2>&1 &
    echo "$name" >>/tmp/loops
}

has_finished_iteration() {
    [ -e "/tmp/$1.count" ] || [ -e "/tmp/$1.status" ]
}

wait_for_loops() {
    local name
    for name in $(</tmp/loops); do wait_until has_finished_iteration "$name"; done
}

# The first wait may end with an iteration that began before this call.
wait_for_new_iteration() {
    for _ in 1 2; do rm -f /tmp/*.count; wait_for_loops; done
}

stop_loops() {
    local name
    touch /tmp/stop
    for name in $(</tmp/loops); do
        wait_until test -s "/tmp/$name.status"
        [ "$(<"/tmp/$name.status")" = 0 ] || { grep -i 'err[=o]' "/tmp/$name.log" | tail -n 5; tail -n 40 "/tmp/$name.log"; return 1; }
        echo "$name: $(<"/tmp/$name.count") iterations"
    done
    rm /tmp/stop /tmp/loops /tmp/*.count /tmp/*.status
}

# Overwrites device $1 in random order and verifies it. The pattern holds the offset and pass $2, so a
# lost write does not pass as the previous one.
verify_device() {
    fio --name=verify --filename="$1" --direct=1 --ioengine=libaio --iodepth=8 --rw=randwrite --eta=never \
        --bssplit=4k/70:16k/15:64k/10:256k/4:1m/1 --blockalign=4k --randseed="$2" --verify=pattern \
        --verify_pattern="$(printf 0x%08x "$2")%o" --verify_backlog=256 --verify_fatal=1 --verify_state_save=0 --disk_util=0
}

# Logs the completion time and latency of random writes until stop_latency_probe. Takes fio options.
start_latency_probe() {
    fio --name=probe --direct=1 --ioengine=libaio --rw=randwrite --bs=4k --norandommap --time_based --runtime=1h \
        --eta=never --write_lat_log=/tmp/probe --log_unix_epoch=1 --log_entries=1000000 --disable_slat=1 \
        --disable_clat=1 --disk_util=0 "$@" >/tmp/fio.log 2>&1 &
    echo $! >/tmp/probe.pid
    wait_for_writes
}

count_writes() {
    cat /sys/block/nvme*c*n*/stat | awk '{ sum += $5 } END { print sum }'
}

has_more_writes() {
    [ "$(count_writes)" -gt "$1" ]
}

# Waits until writes that are issued after this call have completed.
wait_for_writes() {
    wait_until has_more_writes $(($(count_writes) + 100))
}

stop_latency_probe() {
    kill -INT "$(</tmp/probe.pid)"
    wait_until grep -q 'Run status' /tmp/fio.log
    grep -q 'err= 0' /tmp/fio.log || { cat /tmp/fio.log; return 1; }
    cp /tmp/probe_lat.1.log /share/latency.log
}

run_as_postgres() {
    (cd /tmp && PGHOST=/tmp PGDATABASE=postgres setpriv --reuid=postgres --regid=postgres --clear-groups "$@")
}

start_postgres() {
    run_as_postgres pg_ctl start -s -D /mnt/data -t 600 -l /tmp/postgres.log \
        -o "-k /tmp -c listen_addresses= -c jit=off -c shared_buffers=8MB"
}

create_database() {
    mkfs.ext4 -q "$1"
    mount "$1" /mnt
    install -d -o postgres -m 700 /mnt/data
    run_as_postgres initdb -D /mnt/data --data-checksums --no-locale --auth=trust >/dev/null
    start_postgres
    run_as_postgres pgbench --initialize --quiet --init-steps=dtGp
}

run_transactions() {
    run_as_postgres pgbench --no-vacuum --client=4 --time=3 --random-seed="$1" >/tmp/pgbench.out
    awk '/actually processed/ { print $NF }' /tmp/pgbench.out >>/tmp/committed
}

# Starts the database on device $1, whose consistent transactions must number from $2 to $3.
check_transactions() {
    local actual
    blockdev --flushbufs "$1"
    e2fsck -fn "$1"
    mount "$1" /mnt
    start_postgres
    actual=$(run_as_postgres psql -At -c "select count(*),
        sum(delta) = (select sum(abalance) from pgbench_accounts)
        and sum(delta) = (select sum(bbalance) from pgbench_branches) from pgbench_history")
    echo "committed transactions: $2 to $3, found and balanced: $actual"
    [ "$2" -gt 0 ]
    [ "${actual#*|}" = t ]
    [ "${actual%|*}" -ge "$2" ]
    [ "${actual%|*}" -le "$3" ]
    run_as_postgres pg_ctl stop -s -D /mnt/data -t 600
    run_as_postgres pg_checksums --check -D /mnt/data
    umount /mnt
}

count_committed() {
    awk '{ sum += $1 } END { print sum }' /tmp/committed
}

# Crashes the server and drops the page cache, so that the checks read what the volume holds.
check_database() {
    run_as_postgres pg_ctl stop -s -D /mnt/data -m immediate
    umount /mnt
    check_transactions "$1" "$(count_committed)" "$(count_committed)"
}

# Checks the copy on device $1, which was made after $2 transactions and before the last one.
check_database_copy() {
    # This replays the file system's journal.
    mount "$1" /mnt
    umount /mnt
    check_transactions "$1" "$2" $(($(count_committed) - 1))
}

# Writes 4 KiB of character $2 to the start of device $1.
write_block() {
    head -c 4096 /dev/zero | tr '\0' "$2" | dd of="$1" bs=4096 iflag=fullblock oflag=direct status=none
}

read_block() {
    dd if="$1" bs=4096 count=1 iflag=direct status=none | tr -s '[:alpha:]'
}

# Exports a RAM disk through the kernel's target on port $1, to host $2.
start_kernel_target() {
    cd /sys/kernel/config/nvmet
    mkdir "hosts/$2" subsystems/nqn.2014-08.org.example:nvmet ports/1
    ln -s "$PWD/hosts/$2" subsystems/nqn.*/allowed_hosts/
    (
        cd subsystems/nqn.*/namespaces
        mkdir 1
        echo -n /dev/ram0 >1/device_path
        echo 1 >1/enable
    )
    echo tcp >ports/1/addr_trtype
    echo ipv4 >ports/1/addr_adrfam
    echo 127.0.0.15 >ports/1/addr_traddr
    echo "$1" >ports/1/addr_trsvcid
    ln -s "$PWD"/subsystems/nqn.* ports/1/subsystems/
}
