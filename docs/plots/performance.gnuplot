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
4000 4.4 4.2 4.9
8000 4.8 4.5 5.4
10000 5.1 4.9 5.6
12000 5.8 5.4 6.2
END
$p99 << END
4000 8.1 7.3 13.6
8000 9.1 7.8 14.6
10000 10.0 9.0 15.0
12000 20.7 13.7 30.5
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

set title "Latency against load (64 nodes)"
set xlabel "Offered deliveries/s"
set ylabel "Latency, ms"
set xtics 2000
plot [0:13000] [0:40] $p50 with yerrorlines linewidth 2 title "p50", \
  $p99 with yerrorlines linewidth 2 title "p99", 25 dashtype 2 linecolor "gray40" title "p99 target"
unset multiplot
