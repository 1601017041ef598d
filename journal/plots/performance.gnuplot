# Usage: gnuplot performance.gnuplot > performance.svg
# Each row is x, then the median, minimum and maximum of three runs of bench/targets.
$nodes << END
1 654 652 660
4 2308 2277 2376
16 8531 8025 8604
32 12459 11115 13319
64 21810 13080 23842
END
$p50 << END
4000 4.2 4.0 4.7
8000 4.9 4.3 5.8
10000 4.9 4.5 5.6
12000 4.9 4.9 7.4
END
$p99 << END
4000 7.7 6.6 8.4
8000 8.8 7.6 13.4
10000 9.1 7.9 11.6
12000 10.6 9.1 16.9
END

set terminal svg size 960,380 font "sans,13" background "white"
set multiplot layout 1,2
set grid
set key top left

set title "Throughput against nodes (closed loop)"
set xlabel "Nodes"
set ylabel "Deliveries/s"
plot [0:66] [0:30000] $nodes with yerrorlines linewidth 2 title "Measured", \
  654 * x dashtype 2 linecolor "gray40" title "Linear"

set title "Latency against load (64 nodes, 6 s runs)"
set xlabel "Offered deliveries/s"
set ylabel "Latency, ms"
set xtics 2000
plot [0:13000] [0:40] $p50 with yerrorlines linewidth 2 title "p50", \
  $p99 with yerrorlines linewidth 2 title "p99", 25 dashtype 2 linecolor "gray40" title "p99 target"
unset multiplot
