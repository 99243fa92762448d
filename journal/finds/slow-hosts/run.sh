#!/bin/bash
# run.sh NAME SEED SOUND A B LEFT: eight hosts of 45. Six share two cores. Hosts 6 and 7 run builds A and B on a third, which is robbed until 190 s.
cd "$(dirname "$0")"; o=runs/$1; mkdir -p $o/t6 $o/t7 $o/t0
for i in 0 1 2 3 4 5 6 7; do echo 127.0.0.1:$((23000+i*200)); done > hosts.txt
start=$(( $(date +%s) + 5 )); echo $start > $o/start
host() { taskset -c $2 ./lab-$3 host ${SCEN:-slow.toml} --nodes 360 --seed $seed --hosts hosts.txt --index $1 --start-at $start --gather 250ms --relay --out $o/h$1 --state $o/s$1 >$o/log$1 2>&1; }
seed=$2; echo $$ > $o/pid
OV_TRACE=$PWD/$o/t0 host 0 20,21,23 $3 &
for i in 1 2 3 4 5; do host $i 20,21,23 $3 & done
OV_TRACE=$PWD/$o/t6 host 6 22 $4 & OV_TRACE=$PWD/$o/t7 host 7 22 $5 &
taskset -c 22 python3 thief.py $6 $start $((start+190)) >$o/speed &
wait
taskset -c 20-23 ./lab-$3 report $o/h? --out $o/all > $o/report 2>&1
