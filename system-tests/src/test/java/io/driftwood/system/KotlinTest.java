package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.embedded.WithDriftwood;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jetbrains.kotlin.cli.common.ExitCode;
import org.jetbrains.kotlin.cli.jvm.K2JVMCompiler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What Kotlin's own compiler makes of records, and of references to their properties. */
@WithDriftwood
class KotlinTest {
    /** Before Kotlin 2.3 an annotation reached only the field, as it does here. */
    private static final String PROGRAM = """
            import io.driftwood.client.Driftwood
            import io.driftwood.client.collections.Index
            import io.driftwood.client.typed.*

            @HeapName("Account") @JvmRecord
            data class OldAccount(val cents: Long, val isOpen: Boolean, val owner: Handle<Owner>?)

            @HeapName("Account") @JvmRecord
            data class Account(@field:HeapName("cents") val balance: Long, val isOpen: Boolean, val owner: Handle<Owner>?) {
                val euros get() = balance / 100
            }

            @JvmRecord data class Owner(val name: String)

            fun isRefused(call: () -> Any) = runCatching(call).exceptionOrNull() is DeclarationException

            fun run(heap: Driftwood): List<Any?> {
                Schema.declare(heap, OldAccount::class.java)
                val scope = Schema.declare(heap, Account::class.java).scope()
                val owner = scope.allocate(Owner::class.java, Owner("Ada"))
                val account = scope.allocate(Account::class.java, Account(5, false, owner))
                scope.getAndAdd(account, Field.of(Account::balance), 2)
                scope.compareAndSet(account, Field.of(Account::isOpen), false, true)
                val toOwner = Field.of(Account::owner)
                val found = scope.read(account, Fetch.of(toOwner))
                val balance = Account::balance
                return listOf(
                    found.value().balance, found.value().isOpen, found.follow(toOwner)?.value()?.name,
                    isRefused { Field.of(Account::euros) },
                    isRefused { Field.of { it: Account -> it.balance + 1 } },
                    isRefused { Index.of<Account, Long>("twice", Long::class.javaObjectType) { balance(it) * 2 } })
            }
            """;

    @Test
    void aProgramNamesFieldsByTheirPropertiesAndRenamesThem(Driftwood heap, @TempDir Path classes) throws Exception {
        Path source = Files.writeString(classes.resolve("Program.kt"), PROGRAM);
        String path = System.getProperty("java.class.path");
        String[] options = {
            "-no-stdlib", "-no-reflect", "-jvm-target", "17", "-cp", path, "-d", classes.toString(), source.toString()
        };
        assertEquals(ExitCode.OK, new K2JVMCompiler().exec(System.err, options));
        try (var loader = new URLClassLoader(
                new URL[] {classes.toUri().toURL()}, getClass().getClassLoader())) {
            Object results = loader.loadClass("ProgramKt")
                    .getMethod("run", Driftwood.class)
                    .invoke(null, heap);
            assertEquals(List.of(7L, true, "Ada", true, true, true), results);
        }
    }
}
