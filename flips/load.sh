$ON $B bench sale --gateways $G --rate $RATE --duration 22s --fans 1M --closing-reads 1k --threads 3 > $D/b.json 2>$D/b.err &
b=$!; until grep -qs 'Calling' $D/b.err || ! kill -0 $b; do sleep .1; done
n=$(ls $D/w*.pid | wc -l); t() { for ((i=0;i<n;i++)); do curl -s -XPOST http://127.0.0.1:$((14200+i))/trace; done; }
t >/dev/null; for k in 1 2 3 4 5 6 7 8 9; do sleep 2; t >> $D/a.tr; done; wait $b; grep '^committed' $D/b.err
NAMES=direct,zip,spacing,feeds,spin,slice,pin,lazy,late,pinsleep,pinslice ./an $D/a.tr | grep '^ \|^epoch\|^cut wait, [ma]\|spoke queued.*±' | tr -s ' '
