# Usage: gnuplot performance.gnuplot > performance.svg
# Each row is x, then the median, minimum and maximum of three runs of bench/targets.
$nodes << END
1 574 563 577
4 1559 1449 1637
16 5648 5242 5665
32 7473 7022 8564
64 9291 9043 9858
END
$p50 << END
2000 4.9 4.9 6.1
4000 4.8 4.8 4.9
6000 5.3 5.2 5.4
8000 7.3 6.4 15.2
END
$p99 << END
2000 9.2 8.0 12.9
4000 9.5 9.1 9.5
6000 13.1 11.3 14.3
8000 26.6 22.5 90.1
END

set terminal svg size 960,380 font "sans,13" background "white"
set multiplot layout 1,2
set grid
set key top left

set title "Throughput against nodes (closed loop)"
set xlabel "Nodes"
set ylabel "Deliveries/s"
plot [0:66] [0:20000] $nodes with yerrorlines linewidth 2 title "Measured", \
  574 * x dashtype 2 linecolor "gray40" title "Linear"

set title "Latency against load (64 nodes)"
set xlabel "Offered deliveries/s"
set ylabel "Latency, ms"
set xtics 2000
plot [0:9000] [0:100] $p50 with yerrorlines linewidth 2 title "p50", \
  $p99 with yerrorlines linewidth 2 title "p99", 25 dashtype 2 linecolor "gray40" title "p99 target"
unset multiplot
