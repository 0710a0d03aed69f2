# Names in DNS

**Decision.** A loop remembers what each name last stood for, dials that at once, and looks the name up meanwhile. A look-up reads the hosts
file and asks DNS through Netty's resolver, on a thread of its own, with no cache. The JVM's resolver is asked only for names that neither knows.

## The problem

Each dial called `InetAddress.getAllByName` on one of four threads, and took the first address. Those threads also did the arithmetic of TLS.
With the names taken away and no address changed, two stalls of 3 s stopped every write (0 in 10 s, against 95), and no log said why. From the code:
four slow names held up every handshake, a dead first address hid the rest, and a program followed a move only when its JVM's cache let it.

## Options

| option | |
|---|---|
| Keep the JVM's resolver, with more threads and a memory | It mends the outage. But a library cannot change `networkaddress.cache.ttl`, and 400 slow names are 400 threads |
| Defeat that cache by varying the name's case | Its keys are case-sensitive and DNS is not. Each spelling would stay for ever in a cache that never expires. Not built |
| Netty's resolver alone, with its defaults | It knows nothing of `jdk.net.hosts.file`, mDNS or a resolver that the application has installed, all of which worked. It keeps an answer for its TTL. And with no `nameserver` line it asks a public server |
| Netty's resolver on the node's own loop | No thread more, but the loop would read two files for each look-up, and load the resolver's classes |
| **Hosts file, Netty without caches, and then the JVM** | Chosen. A loop that is given only numbers starts no thread and loads none of it |

## What the details are for

- **Questions overlap.** With a short time-out a ten-second answer never counts, and with a long one a lost packet or a dead first server costs all of it.
  So the time-out is 20 s, and a link that is down asks again each second, beginning with the next server. An answer that was overtaken is dropped.
- **The memory is the client's, not the loop's.** The first design kept it in the link. A rejoin makes a new loop, so a program that expired in an outage could not have come back.
- **Names in the map are looked up before they are needed**, 40 a second. Links are made lazily, so the follower that takes over in an outage may never have been dialled.
  They are not refreshed while idle: once a minute, 520 processes and 400 names would be 3,500 look-ups a second.
- **A remembered address may be another node's by now**, and it is dialled before the look-up ends. So once a name has proved to be a node's own, a node of another name is
  turned down unless DNS has just said so, and [always if the map has both](bugs/stale-name-takes-no-detour.md). [tester-ops-1](bugs/tester-ops-1.md) has the older half of this rule.
- **Addresses are dialled side by side**, a quarter of a second apart. One that accepts and says nothing costs 2 s, or 10 s with TLS, which is more than a command's patience.

## Left

- Nothing is saved on disk. A node that restarts in an outage dials the addresses from which its peers call it, which fails behind NAT, and among aliases of one interface.
- A name that only the JVM knows moves only when the JVM's cache lets it. That is why a node's options still shorten that cache.
- The load on DNS at 400 nodes was not measured. While one node is down, each process that wants it asks once a second, for each search domain and address family.
