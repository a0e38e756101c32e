# Debian with the package installed. `scripts/package` builds it, in a folder that holds the package.
# The base must be no older than the system that built the package, whose C library the binary needs.
ARG BASE=debian:bookworm
FROM $BASE

COPY lantern-pay_*.deb /tmp/
RUN apt-get update && apt-get install -y --no-install-recommends /tmp/lantern-pay_*.deb && rm -r /tmp/lantern-pay_*.deb /var/lib/apt/lists/*

# The witness of a validator or a merchant service must outlive its container's restart, which /dev/shm does not, and be in no copy of its store.
RUN install -d -o lantern -m 700 /run/lantern
VOLUME /run/lantern

USER lantern
WORKDIR /var/lib/lantern
ENTRYPOINT ["lantern"]
CMD ["--help"]
