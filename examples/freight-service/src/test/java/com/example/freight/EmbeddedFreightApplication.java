package com.example.freight;

/** {@code mvn spring-boot:test-run} starts this: the service with a cluster inside it, to try by hand. */
public class EmbeddedFreightApplication {
    public static void main(String[] args) {
        System.setProperty("driftwood.embedded.enabled", "true");
        FreightApplication.main(args);
    }
}
