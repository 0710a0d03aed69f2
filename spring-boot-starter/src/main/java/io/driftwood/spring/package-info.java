/** Spring Boot's auto-configuration of a connection, its health indicator and its metrics. */
package io.driftwood.spring;
