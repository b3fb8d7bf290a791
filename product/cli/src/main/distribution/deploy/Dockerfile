# UNTESTED: no container engine has built this file.
# In the unpacked distribution: docker build -f deploy/Dockerfile -t tierlog .
FROM eclipse-temurin:25-jre
RUN useradd --system tierlog && install -d -o tierlog /var/lib/tierlog
COPY bin /opt/tierlog/bin
COPY lib /opt/tierlog/lib
USER tierlog
VOLUME /var/lib/tierlog
ENTRYPOINT ["/opt/tierlog/bin/tierlog"]
CMD ["server", "--config", "/etc/tierlog/node.properties"]
