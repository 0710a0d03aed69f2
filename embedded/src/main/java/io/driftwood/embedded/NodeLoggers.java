package io.driftwood.embedded;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Not for programs. In the released jar it takes the place of SLF4J's factory (see this module's pom), because the logger's
 * settings are the application's, and a node's news would flood its console. What a node's own process logs as INFO is
 * TRACE here. Of MicroRaft, which warns of every election and retry, only errors are kept, as they are there.
 */
public final class NodeLoggers {
    private NodeLoggers() {}

    public static Logger getLogger(Class<?> type) {
        return getLogger(type.getName());
    }

    public static Logger getLogger(String name) {
        Logger logger = LoggerFactory.getLogger(name);
        InvocationHandler quieter = name.contains("io.microraft.") ? errorsOnly(logger) : infoAsTrace(logger);
        return (Logger) Proxy.newProxyInstance(Logger.class.getClassLoader(), new Class<?>[] {Logger.class}, quieter);
    }

    private static InvocationHandler errorsOnly(Logger logger) {
        return (_, method, arguments) -> {
            boolean isError =
                    method.getName().equals("error") || method.getName().equals("isErrorEnabled");
            return method.invoke(isError ? logger : NOPLogger.NOP_LOGGER, arguments);
        };
    }

    private static InvocationHandler infoAsTrace(Logger logger) {
        return (_, method, arguments) -> {
            boolean isInfo = method.getName().equals("info");
            return (isInfo ? Logger.class.getMethod("trace", method.getParameterTypes()) : method)
                    .invoke(logger, arguments);
        };
    }
}
