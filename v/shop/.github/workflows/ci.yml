name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 180
    container:
      # This pins the toolchain. Keep it equal to rust-version in Cargo.toml; CONTRIBUTING.md says
      # why there is no rust-toolchain.toml. The Ceph launcher needs Debian's packages.
      image: rust:1.95.0-bookworm
      # Network faults need namespaces and nftables. --init reaps the nodes that the tests kill.
      options: --privileged --init
    steps:
      - uses: actions/checkout@v4
      - run: apt-get update -qq && apt-get install -y -qq procps python3-venv
      - uses: actions/setup-node@v4
        with: { node-version: 20 }
      - uses: actions/setup-go@v5
        with: { go-version: stable, cache: false }
      - run: .ci/run
