$ON $B bench sale --gateways $G --rate $RATE --duration ${T}s --fans 1M --closing-reads 1k --threads 3 > $D/b.json 2>$D/b.err &
b=$!; until grep -qs 'Calling' $D/b.err || ! kill -0 $b; do sleep .1; done
n=$(ls $D/w*.pid | wc -l); t() { for ((i=0;i<n;i++)); do curl -s -XPOST http://127.0.0.1:$((14200+i))/trace; done; }
t >/dev/null; end=$((SECONDS+T-3)); while ((SECONDS<end)); do sleep 2; t >> $D/a.tr; done; wait $b; grep '^committed' $D/b.err
gcc -O2 -w flips/dump.c -o $D/dump; RAW=1 $D/dump < $D/a.tr > $D/a.txt; python3 flips/ways.py $D/a.txt $D/w*.log
