# Usage: gnuplot performance.gnuplot > performance.svg
# Each row is x, then the median, minimum and maximum of three runs of bench/targets.
$nodes << END
1 651 602 669
4 2100 2084 2142
16 6630 6555 6914
32 11470 11299 11910
64 15567 15462 16175
END
$p50 << END
4000 3.6 3.6 3.6
8000 8.0 4.4 8.4
10000 10.6 8.2 68.6
12000 786.4 53.8 1097.7
END
$p99 << END
4000 7.4 7.3 7.7
8000 81.9 9.1 85.0
10000 64.0 25.6 487.4
12000 1130.5 462.8 2031.6
END

set terminal svg size 960,380 font "sans,13" background "white"
set multiplot layout 1,2
set grid
set key top left

set title "Throughput against nodes (closed loop)"
set xlabel "Nodes"
set ylabel "Deliveries/s"
plot [0:66] [0:20000] $nodes with yerrorlines linewidth 2 title "Measured", \
  651 * x dashtype 2 linecolor "gray40" title "Linear"

set title "Latency against load (64 nodes, busy host)"
set xlabel "Offered deliveries/s"
set ylabel "Latency, ms"
set xtics 2000
set logscale y
plot [2000:13000] [1:3000] $p50 with yerrorlines linewidth 2 title "p50", \
  $p99 with yerrorlines linewidth 2 title "p99", 25 dashtype 2 linecolor "gray40" title "p99 target"
unset multiplot
