# spring-environment: an operator's `DRIFTWOOD_SEEDS` sent a Spring application to another cluster

**Status.** Fixed.

**Found by** trying the product as a new user would.

**How it showed.** An application that was started in a shell with that variable wrote to the cluster that it named, whatever its own file said. `DRIFTWOOD_CREDENTIALS` likewise gave it
an operator's token. Beside that, `driftwood.lease=30` was 30 ms, so the program expired four times a second, and blank `authority` and `token` turned TLS on.

**Cause.** The command's variables have the names that Spring's relaxed binding gives to the starter's properties, and in Spring the environment overrides files.

**Fix.** `OwnProperties` binds the two again without the environment, and the application does not start if they disagree. To rename the variables or the properties would have broken
what the manual shows. To let the file win would have sent a deployment that overrides it on purpose to the developer's cluster, as silently.
A time without a unit is refused: `@DurationUnit(SECONDS)` would have turned a working `deadline=5000` into 83 minutes.

**Tests.** The starter's `PropertiesTest`.

**Cost.** An application that overrides its file through those variables must say so, with a placeholder.
