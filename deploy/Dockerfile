# An image of a Rust application, which can run any role. Build it from the root of its workspace:
#
#     docker build -f deploy/Dockerfile --build-arg BINARY=larkspur -t larkspur .
#
# The application must turn on the feature `s3` of the crate `epochwright`, and `kafka` for `feed` and `forward`.

FROM rust:1.95-bookworm AS build
ARG BINARY=larkspur
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    cargo build --release --locked --bin "$BINARY" \
    && strip --strip-debug -o /application "target/release/$BINARY"

FROM debian:bookworm-slim
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates tini zlib1g \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 10001 -g 10001 /data
COPY --from=build /application /app/application
USER 10001:10001
# The kernel gives process 1 no default action for SIGTERM, so the node must not be process 1.
ENTRYPOINT ["tini", "--", "/app/application"]
