# Shading the released jars

**Decision.** Three jars are released: the client, the embedded cluster and the starter. The client has Netty inside it, native library and all, under `io.driftwood.shaded`,
and the embedded cluster has MicroRaft and Agrona likewise. Only the `release` profile does this, and the example tests the result.

## The problem

An application on Spring Boot 3.5 or 4.0.0 failed at start with `NoClassDefFoundError`. Boot's list of versions overrides a library's own, and its Netty was older than the one that the client needs.

| Option | Why not |
|---|---|
| Tell users to set `netty.version` | It moves their web stack to a Netty that Boot was not tested with |
| Keep to what Netty 4.1 and 4.2 share | The transport is built on 4.2's `IoHandler`, and the next framework would pin another version |
| Shade in every build | Nodes and our tests would need the shaded jar too, and `mvn test` has no jars |
| **Shade in the release** | Chosen. The client is 3.9 MB, and the embedded cluster 1.7 MB |

SLF4J is not shaded, or the client would not reach the application's logger. The poms are flattened, so that they name no parent, whose list of versions names Netty.

## A quiet cluster

A node silences MicroRaft in its logger's settings, but those of an embedded cluster are the application's. MicroRaft gets its loggers in static fields, so no code of ours can give it others.
The same step of the build therefore renames `LoggerFactory` to `NodeLoggers` in the embedded jar. The first version silenced only MicroRaft. The nodes' own lines then still filled the console in a test with faults, so they became TRACE.

## Testing what is released

Every build has the same version, and Maven never asks twice for a release. So a test that used the user's local repository would pass for ever against the first jars that it saw. Maven 3.8 can't
layer one local repository on another, and a wholly separate one would download everything again. `./driftwood` makes one of symbolic links to all of the user's but `io/driftwood`.

The two Boots are tested one after the other, since two Mavens would be downloading into one directory. The slowest test, which uses nothing of Spring, runs only under one. With the release it all takes 79 s on twelve quiet cores, once the libraries have been downloaded.
