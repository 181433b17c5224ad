# In an unpacked release archive: docker build -f packaging/Dockerfile -t slotkv .
#
#   docker run --network host --restart always --stop-timeout 90 --ulimit nofile=1048576 --memory 10g \
#     -v /dev/shm:/dev/shm -v /etc/slotkv:/etc/slotkv:ro -v slotkv-node-1:/var/lib/slotkv \
#     slotkv node --config /etc/slotkv/node-1.toml --memory 8GiB
#
# --network host      keeps the advertised addresses, which identify a process, stable and reachable.
# --restart always    lets a replica that exits on a storage fault repair itself.
# --stop-timeout      leaves time to hand over the leadership.
# --memory of docker  must be at least the node's --memory, and also covers the page cache.
# -v /dev/shm         keeps the durability marker; without it, every restart counts as a reboot.
# The files in /etc/slotkv must be readable by user 10001, and "dir" must be below /var/lib/slotkv.
FROM debian:stable-slim
# Backups to S3 verify the endpoint's certificate.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -r /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group slotkv && install -d -o slotkv -g slotkv -m 0700 /var/lib/slotkv
COPY slotkv /usr/local/bin/slotkv
USER slotkv
VOLUME /var/lib/slotkv
ENTRYPOINT ["slotkv"]
