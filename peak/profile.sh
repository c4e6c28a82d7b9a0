#!/bin/bash
# Profiles the sale, and purchases at the peak.
L=$PWD/target/release/larkspur; M="python3 peak/measure.py"
echo "$M sale 1 sale --rate 250k --duration 7s --fans 300k" | bash peak/cluster.sh $L 12 12 1
echo "$M peak 1 all-buy --rate 700k --duration 7s --fans 1M --threads 6" | bash peak/cluster.sh $L 16 16 1
r() { echo "# $*"; perf report -i /tmp/$1.perf --stdio -g none --sort sym $2 --comms $3 --percentage absolute 2>/dev/null | grep '%' | grep -v '^#' | sed -E 's/epochwright_[a-z]*:://g; s/\[\.\] //; s/ +/ /g; s/%//g; s/ - -.*//; s/([a-z_0-9]+::)+([a-z_]+::[A-Za-z_{])/\2/g' | cut -c1-72 | head -$4; }
r peak --children engine 150; r peak --no-children engine 70; r peak --no-children store 25; r peak --no-children larkspur 30
r sale --children engine 110; r sale --no-children engine 30;  r sale --no-children larkspur 15
