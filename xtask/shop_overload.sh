# K1 never holds a flow back, K0 adds ms to a function's budget, and K2 caps an epoch's work.
export PYTHONPATH=$PWD/python
run() { echo -n "${*:2} "; env "${@:2}" ${PYTHON:-python3} xtask/shop_overload.py ${W:-20} $1 9 2>/dev/null; }
run 40000 K1=1; run 60000 K9=0; run 60000 K1=1; run 60000 K1=1 K0=200; run 60000 K1=1 K2=24
