# An image of a Python application, which can run any role. Build it from this repository's root,
# and name the folder that has the application:
#
#     docker build -f deploy/python.Dockerfile --build-context application=../bank -t bank .
#
# The application's file must be `app.py`. If the folder has a `requirements.txt`, it is installed.

FROM rust:1.95-bookworm AS build
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends python3-pip
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    pip wheel --no-deps --wheel-dir /wheels ./python

FROM python:3.11-slim-bookworm
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install --yes --no-install-recommends tini \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 10001 -g 10001 /data
RUN --mount=from=build,source=/wheels,target=/wheels pip install --no-cache-dir /wheels/*.whl
WORKDIR /app
# hadolint ignore=DL3022
COPY --from=application . .
RUN if [ -f requirements.txt ]; then pip install --no-cache-dir --requirement requirements.txt; fi
USER 10001:10001
# The kernel gives process 1 no default action for SIGTERM, so the node must not be process 1.
ENTRYPOINT ["tini", "--", "epochwright", "/app/app.py"]
