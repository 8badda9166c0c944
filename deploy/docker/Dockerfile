# From the root of the repository: docker build -f deploy/docker/Dockerfile -t sunlog .
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN mvn -B -q -Dquick -DskipTests -Pdistribution -pl distribution -am package \
    && mkdir /opt/sunlog \
    && tar -C /opt/sunlog --strip-components=1 -xzf distribution/target/sunlog.tar.gz

FROM debian:13-slim
RUN groupadd --gid 10001 sunlog \
    && useradd --no-log-init --uid 10001 --gid sunlog sunlog \
    && install -d -o sunlog -g sunlog -m 700 /var/lib/sunlog
COPY --from=build /opt/sunlog /opt/sunlog
ENV PATH=/opt/sunlog/bin:$PATH LANG=C.UTF-8
USER 10001:10001
VOLUME /var/lib/sunlog
EXPOSE 7000 7001 7002
ENTRYPOINT ["sunlog"]
CMD ["serve", "--config", "/etc/sunlog/sunlog.yaml"]
