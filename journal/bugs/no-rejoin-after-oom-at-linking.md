# no-rejoin-after-oom-at-linking: a client never joined again once a lambda had failed to link

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program's Java heap was full as its loop failed. From then on, every try to join again ended in `BootstrapMethodError`, in `ProgramProtocol.end`.

**Cause.** That method's lambda was first reached while the heap was full, and the JVM never links a failed call site again. Before a client rejoins, a stand-in says the old program's farewell. It ran the same method on the directory's answer, and its failure was taken for that of the farewell.

**Fix.** The farewell counts once the directory has answered, whatever the stand-in throws afterwards.

This mends the steps that end a program, which a shortage is likeliest to reach first. Any other lambda or class of the client, of Netty or of the JDK can be spoilt in the same way by a shortage at its first use. To [prelink](../prelinking.md) the published jars would cover only our own lambdas, and was not tried.

**Test.** `BrokenLambdaTest`, which loads a client in which that call site can't link. It failed without the fix.

**Cost.** None.
