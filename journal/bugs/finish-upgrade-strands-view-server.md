# finish-upgrade-strands-view-server: an upgrade was finished beside a view server of the earlier release

**Status.** Fixed, for a view server that has asked the present coordinator for a view.

**Found by** an independent check, on real processes.

**How it showed.** The nodes were upgraded, and the view server was forgotten. `finish-upgrade` succeeded. The server could then take no view, and deleted each that was not kept as its time ran out.

**Cause.** The coordinator knew the releases of nodes and programs. A view server is neither.

**Fix.** The coordinator remembers the connections on which it has been asked something, and refuses while one of the earlier release is open. A server that has not asked this coordinator is not seen. For that each node
would have to report its connections, and protocol 11 has no room for it. Restarting the server on the new release mends it in any case.

**Test.** `UpgradeTest.andForAViewServerThatIsConnected`.

**Cost.** A command of the earlier release that keeps running, such as `top`, holds the upgrade up too.
