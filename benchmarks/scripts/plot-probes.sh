#!/usr/bin/env bash
# Plots the probes of one part from saved output of measure-speed.sh, as SVG on standard output. Needs gnuplot.
set -euo pipefail
if (($# < 2)) || [[ $1 == -* ]]; then
  echo "Usage: $0 PART FILE..., where each FILE holds the output for one build, and its base name is the label" >&2
  exit 2
fi
part=$1
shift
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
for file in "$@"; do
  # A part's probes precede its result. The columns are the rate in thousands, the read p99 and the CPU time.
  awk -v part="$part" '
    /^ +[0-9]+\/s (passed|failed):/ { probes = probes ($1 / 1000) " " ($7 + 0) " " $12 "\n" }
    / goodput_rps / { if ($1 == part) printf "%s", probes; probes = "" }' "$file" >"$directory/$(basename "$file" .txt)"
done
cd "$directory"
gnuplot <<END
labels = "$(basename -a -s .txt "$@" | xargs)"
set terminal svg size 880, 340 font "sans-serif,13" background "white" noenhanced
set multiplot layout 1, 2
set grid linecolor "gray80"
set xlabel "Thousand requests/s"
set xrange [0:*]
set key top right
set for [i = 1:4] linetype i linecolor rgb word("#d55e00 #0072b2 #009e73 #cc79a7", i) pointtype 3 + 2 * i pointsize 0.7
set title "Read p99, ms"
set logscale y 2
plot for [label in labels] label using 1:2 title label, 25 linecolor "black" dashtype 2 title "Limit"
set title "Server CPU time per request, µs"
unset logscale
set yrange [0:*]
plot for [label in labels] label using 1:3 title label
END
