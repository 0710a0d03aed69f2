package io.driftwood.testing;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    @KnownBug("an example")
    void aFailedAssertionIsExpected() {
        fail("as it should");
    }

    @Test
    void aTestThatPassesFailsTheBuild() {
        assertThrows(AssertionError.class, () -> ExpectedFailure.expect("fixed", () -> "passed"));
    }

    @Test
    void aTestThatBreaksInAnotherWayFailsTheBuild() {
        assertThrows(
                IllegalStateException.class,
                () -> ExpectedFailure.expect("broken", () -> {
                    throw new IllegalStateException();
                }));
    }
}
