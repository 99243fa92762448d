# Prints two lists for taskset, each of half of the cores that a /proc/PID/status allows. A single core is in both.
$1 == "Cpus_allowed_list:" {
  for (r = split($2, ranges, ","); i++ < r;) {
    last = split(ranges[i], ends, "-")
    for (core = ends[1] + 0; core <= ends[last] + 0; core++) cores[count++] = core
  }
  half = int(count / 2)
  list(0, half ? half : 1)
  list(half, count)
}

function list(from, to,   k) {
  for (k = from; k < to; k++) printf "%d%s", cores[k], k < to - 1 ? "," : "\n"
}
