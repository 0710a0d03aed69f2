# Changing credentials without a restart

**Decision.** Each process compares the texts of its files every second, on a helper thread. It takes a changed set only whole, and only if it is sound. Connections stay open unless the new set no longer admits their peers.

## The problem

A node read its credentials once. A new token took two restarts of every node, and a new authority three, with a restart of every program between them. A leaked token stayed good for all that time.

## What was weighed

| | |
|---|---|
| A `WatchService`, or times of modification | Not used. Kubernetes changes a secret by swapping a link, and `cp -p` keeps the time. Reading five small files needs no such cases |
| SIGHUP, or a command | Not used. A library can't take its program's signals, and it is one more step to forget on one of 400 machines |
| Taking each file as it comes | Not used. `node.pem` and `node.key` can't be replaced at one instant |
| Checking the key, the chain and the dates one by one | Not used. The node shakes hands with itself in memory, which checks them all by the code that its peers will use. Netty refuses a key that doesn't match only when it has BoringSSL |
| Leaving open connections alone | Not used. The restarts had been what revoked a token, so its holder would have stayed for ever |
| Closing every connection at every change | Not used. A broken connection starts an election. So only withdrawing something closes any |
| Verifying each open connection's chain again | Not used. Connections outlive an expired certificate, and this would have cut them all at the first step of replacing it. It asks only whether the authority is still listed |

## An expired certificate

At first the handshake was made at every change. Once `node.pem` had expired it failed every time, so no token could be withdrawn, and the manual's first step towards a new certificate was refused too.
It is now left out if the certificate and the key are unchanged and their authority is still listed, since it could then find only what is already wrong. To take the digests apart from the other files would have mended the tokens, and not that first step.

## What can't be told

Any text is a token, so half of one looks whole. A program that is turned away therefore alternates between its new token and the last that a node welcomed. That also covers a token that reaches a program before its digest reaches the nodes.

A file that is cut exactly between two certificates or two lines looks whole too. It must read the same twice, 100 ms apart, which covers an ordinary copy. A writer that stalls just there for longer withdraws the rest until it has finished.

## Tests

`CredentialReloadTest` spoils each kind of file under a running node and program. `CredentialChangeTest` takes the manual's steps on three nodes under load. Torture's rotation still restarts the nodes between its steps.
