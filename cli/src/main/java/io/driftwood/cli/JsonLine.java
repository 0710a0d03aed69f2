package io.driftwood.cli;

/**
 * A line of output: a JSON object whose first member says what the line is about.
 *
 * @param about that member's name
 * @param subject its value, as JSON
 * @param rest an object with the other members
 */
record JsonLine(String about, String subject, String rest) {
    /** The line that says that its subject is no longer there. */
    JsonLine gone() {
        return new JsonLine(about, subject, "{\"gone\":true}");
    }

    @Override
    public String toString() {
        return "{\"" + about + "\":" + subject + "," + rest.substring(1);
    }
}
