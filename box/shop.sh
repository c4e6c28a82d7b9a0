export PYTHONPATH=$PWD/python; P=$(dirname $PWD)/venv/bin/python
for rate in 60000 40000; do timeout 35 $P ../candidate/box/shop_overload.py 20 $rate 9 2>err || tail -c 400 err; done
timeout 40 $P examples/shop/compare.py --systems epochwright --rates 60000 --seconds 4 --rounds 1 --up '--workers 20 --gateways 3' --load target/release/epochwright-load --only-answers 2>err || { echo FAILED $?; tail -c 500 err; }
