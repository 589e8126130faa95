# One image for every role. Build it in an unpacked release archive: docker build -f deploy/Dockerfile -t IMAGE .
FROM eclipse-temurin:25-jdk
COPY bin /opt/mergepool/bin
COPY lib /opt/mergepool/lib
ENV PATH=/opt/mergepool/bin:$PATH
USER 10001:10001
ENTRYPOINT ["/opt/mergepool/bin/mergepool"]
