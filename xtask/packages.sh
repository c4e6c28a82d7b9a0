#!/usr/bin/env bash
# Run by `cargo xtask packages`, from the repository's root: packages.sh EMPTY_FOLDER PORT
set -euxo pipefail
clone=$PWD home=$1 port=$2
export CARGO_INCREMENTAL=0 EPOCHWRIGHT_GATEWAYS=http://127.0.0.1:$port
export CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false
unset OPENSSL_NO_VENDOR
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT

start() {
    "$@" --workers 2 --port "$port" &
    until [ -e data/cluster.json ]; do kill -0 $!; sleep 0.1; done
}
stop() { kill %%; wait; }

# The crates. They are unpacked side by side, and stand in for the registry.
cargo package --no-verify --allow-dirty --locked --quiet --target-dir "$home/packed" \
    $(sed -n 's/^name = "\(epochwright.*\)"/--package=\1/p' crates/*/Cargo.toml | uniq)
mkdir "$home/crates" "$home/.cargo"
echo '[patch.crates-io]' > "$home/.cargo/config.toml"
for packed in "$home"/packed/package/*.crate; do
    tar -xzf "$packed" -C "$home/crates"
    folder=$(basename "$packed" .crate)
    [[ ${folder%-*} =~ -(new|load)$ ]] ||
        echo "${folder%-*} = { path = '$home/crates/$folder' }" >> "$home/.cargo/config.toml"
done
cargo install --debug --locked --quiet --root "$home" --path "$home"/crates/epochwright-new-*
cd "$home"
bin/epochwright-new packaged-bank
cd packaged-bank
grep -v 'path =' Cargo.toml | grep '^epochwright = '
cp "$clone/Cargo.lock" .
[ "$(cargo tree --no-default-features | grep -c tokio)" = 0 ]
cargo test --quiet --no-default-features
start cargo run --quiet -- up
[ "$(cargo run --quiet -- call wallet ada deposit amount=100)" = 100 ]

# A repository with the present files, whether or not they are committed.
git init --quiet "$home/repository"
(cd "$clone" && git ls-files -z --cached --others --exclude-standard |
    tar --create --null --ignore-failed-read --files-from -) | tar --extract -C "$home/repository"
git -C "$home/repository" add --all
git -C "$home/repository" -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false \
    commit --quiet --message 'The present files'
url=file://$home/repository

# The npm package, as a file and from git, against that cluster.
sources=$home/repository/clients/typescript
(cd "$sources" && npm ci --loglevel=error && npm pack --loglevel=error --pack-destination "$home")
for package in "$home"/epochwright-*.tgz "git+$url"; do
    cd "$(mktemp -d -p "$home")"
    echo '{"type": "module"}' > package.json
    npm install --loglevel=error --no-audit --no-fund "$package"
    npx --no -- epochwright-types "$EPOCHWRIGHT_GATEWAYS" > app.ts
    cat > pay.ts <<END
import { Client } from "epochwright";
import { application } from "./app.js";

const client = new Client({ application, gateways: "$EPOCHWRIGHT_GATEWAYS" });
const left: number = await client.entity("wallet", "ada").transfer({ to: "bo", amount: 30 });
console.log(String(left));
END
    "$sources/node_modules/.bin/tsc" --strict --module nodenext --target es2022 pay.ts
    left=$((${left:-100} - 30))
    [ "$(node pay.js)" = $left ]
done
stop

# The crates from git. The server has just been built from the same files.
cd "$home"
cargo install --debug --locked --quiet --root from-git --git "$url" epochwright-new
from-git/bin/epochwright-new git-bank --git "$url"
cd git-bank
cp "$clone/Cargo.lock" .
cargo test --quiet --no-default-features
[[ $(cargo pkgid epochwright-node) = "git+$url"* ]]

# The wheel, from git. With a wrapper, cargo keeps the crates of pip's clone apart from the
# checkout's, and still shares the libraries.
cd "$home"
python3 -m venv venv
source venv/bin/activate
RUSTC_WORKSPACE_WRAPPER=env pip wheel --quiet --no-deps "git+$url#subdirectory=python" \
    --config-settings 'build-args=--profile=dev --locked'
pip install --quiet ./epochwright-*.whl
epochwright new pybank
cd pybank
pip install --quiet --requirement requirements.txt
pytest --quiet
start epochwright up app.py
[ "$(epochwright call wallet ada deposit amount=100)" = 100 ]
stop
