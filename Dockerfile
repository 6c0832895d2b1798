# docker build --build-arg VERSION=v1.0.0 --tag cellshift:v1.0.0 .
FROM golang:1.26-trixie AS build
ARG VERSION
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X github.com/cellshift/cellshift/internal/util/buildinfo.release=$VERSION" -o /cellshift ./cmd/cellshift

# The controllers run pg_dump and pg_restore for a new cell, and those must be as new as its server.
FROM postgres:18-trixie
COPY --from=build /cellshift /usr/local/bin/cellshift
USER 65532:65532
STOPSIGNAL SIGTERM
ENTRYPOINT ["cellshift"]
CMD ["--help"]
