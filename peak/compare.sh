#!/bin/bash
# compare.sh PROGRAM: the sale with and without huge pages, in overload, and with outputs that go in pieces.
P=$(dirname $0); M="python3 $P/measure.py"; SALE="sale --duration 5s --fans 300k"
echo "$M sale 0 $SALE --rate 250k" | bash $P/cluster.sh $1 12 12 1
echo "$M small-pages 0 $SALE --rate 250k" | MIMALLOC_ALLOW_THP=0 bash $P/cluster.sh $1 12 12 1
echo "$M overload 0 $SALE --rate 700k --threads 6" | bash $P/cluster.sh $1 6 6 1
echo "$M pieces 0 $SALE --rate 500k --threads 6" | bash $P/cluster.sh $1 20 2 3 --step-delay 40ms
