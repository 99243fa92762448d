# Sums up a record's load.txt, by which a starved machine can be told from a fault.
NR > 1 {
  sum += $2
  if ($2 > load) load = $2
  if ($3 > stall) stall = $3
  if ($4 > wait) wait = $4
  if ($3 >= 250 || $4 >= 500) late = late " " $1 "s"
}
END {
  printf "load %.0f on average, %.0f at most; longest stall %d ms; a daemon waited for a core for up to %d ms in a second; starved at:%s\n",
    sum / (NR - 1), load, stall, wait, late ? late : " no time"
}
