#!/bin/bash
# Runs four clusters at once on 32 cores, and prints their costs, their disk's traffic and their p99 in each 10 s.
# Source it, with each build's programs in /tmp/w/BUILD, and call:
#   round NAME disk|mem SECONDS FINISH(0|1) PERF(0|1) BUILD:SHAPE...     the second word says where the stores keep their objects
W=/tmp/w; mkdir -p $W
one() { r=$1 store=$2 secs=$3 fin=$4 perf=$5 bin=${6%:*} shape=${6#*:} i=$7; o=$W/$r-$i; mkdir -p $o/d; echo $bin $shape > $o/name
  [ $store = mem ] && { mkdir -p /dev/shm/$r-$i; ln -s /dev/shm/$r-$i $o/d/store; }
  t=45; [ ${shape%-*} = one ] && t=1; f=; [ $fin = 1 ] && f=--finish-merges
  taskset -c $((i*8))-$((i*8+7)) $W/$bin/tidewrack-harness fleet --out $o/r.json --dir $o/d --nodes=5 --rate=75MB --connections=1500 --seconds=$secs --delete-every=0 --memory-cache=70MB --disk-cache=100MB --up-arg=--cores=2 --up-arg=--ledger-groups=1 --real-links $f --scan=1GB --teams=$t --senders=${shape#*-} --base-port=$((28000+i*100)) > $o/out 2>&1 &
  h=$!; sleep 2; pids=$(pgrep -P $h -f ' node '); st=$(pgrep -P $h -f ' store ')
  [ $perf = 1 ] && perf record -F 249 -g -o $o/perf.data -p $(echo $pids | tr ' ' ,) >/dev/null 2>&1 &
  sleep $((secs-2))
  for p in $pids; do cat /proc/$p/io; done | awk '/^write_bytes/{w+=$2} /^read_bytes/{r+=$2} END{printf "nodeW=%d nodeR=%d ",w/1e6,r/1e6}' > $o/io; awk '/^write_bytes/{printf "storeW=%d",$2/1e6}' /proc/$st/io >> $o/io
  for k in 0 4 8 12 16; do curl -s -m 3 127.0.0.1:$((28000+i*100+k))/metrics; done > $o/metrics
  wait; rm -rf $o/d /dev/shm/$r-$i
  [ $perf = 1 ] && perf script -i $o/perf.data -F comm,ip,sym --no-inline > $o/stacks 2>/dev/null
}
round() { r=$1; a="$1 $2 $3 $4 $5"; secs=$3; shift 5; i=0
  (for t in $(seq $((secs/10+1))); do awk '$3=="vda"{print $6/2048,$10/2048}' /proc/diskstats; sleep 10; done > $W/$r.disk) &
  for x in "$@"; do one $a $x $i & i=$((i+1)); done; wait
  echo "disk MB/s r/w: $(awk 'NR>1{printf "%d/%d ",($1-r)/10,($2-w)/10} {r=$1;w=$2}' $W/$r.disk)"
  for i in $(seq 0 $(($#-1))); do o=$W/$r-$i; echo "$(cat $o/name) $(cat $o/io) $(awk '/^CPU-ms/{v["cpu"]=$NF} /^  after sending had/{v["after"]=$NF} /^  in seals and merges/{v["seals"]=$NF} /^messages between/{v["msgs"]=$NF} /^  of KB +[0-9]/{v["peerKB"]=$NF} /^fsyncs/{v["syncs"]=$NF} /^KB to the store/{v["toS"]=$NF} /^KB stored in/{v["stored"]=$NF} /^acknowledged at p99/{v["p99"]=$NF} /^acknowledged at p50/{v["p50"]=$4} /^every acknowledged span/{v["all"]="y"} END{n=split("cpu after seals msgs peerKB syncs toS stored p50 p99 all",k," "); for(j=1;j<=n;j++) printf "%s=%s ",k[j],v[k[j]]}' $o/out) $(grep -oE '[0-9]+ wrong' $o/out)"
   awk '/^  second/{f=1;next} f&&/^ +[0-9]+ +[0-9]/{printf "%s ",$4;next} {f=0} END{print ""}' $o/out
   grep '^tidewrack_slow_writes' $o/metrics | awk -F'[" ]' '{v[$2]+=$4} END{for(k in v) if(v[k]>100) printf "%s:%d ",k,v[k]; print ""}'; grep -A3 -m1 ^Error $o/out | cut -c1-100
  done; sync; }
all() { for s in many-collectors many-agents one-collectors one-agents; do echo $1:$s; done; }
