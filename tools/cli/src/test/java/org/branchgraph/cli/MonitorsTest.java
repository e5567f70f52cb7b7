package org.branchgraph.cli;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.Traverser;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.MonitorInstruction;
import java.util.List;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.junit.jupiter.api.Test;

/**
 * The JVM lets a fiber wait inside {@code synchronized}, and its thread then hangs when it next
 * takes that monitor. This follows direct calls, and so does not see a wait in a callback.
 */
class MonitorsTest {
  private static final class Offender {
    synchronized void inAMethod(Promise<?> promise) {
      indirectly(promise);
    }

    void inABlock(Promise<?> promise) {
      synchronized (this) {
        promise.await();
      }
    }

    private void indirectly(Promise<?> promise) {
      promise.await();
    }
  }

  @Test
  void noMethodThatTakesAMonitorCanWaitInAFiber() {
    var source = new ClassFileImporter().withImportOption(new ImportOption.DoNotIncludeTests());
    assertThat(offenders(source.importPackages("org.branchgraph"))).isEmpty();
  }

  @Test
  void oneThatDoesIsFound() {
    var classes = new ClassFileImporter().importClasses(Offender.class, Promise.class, Fiber.class);
    assertThat(offenders(classes))
        .extracting(JavaCodeUnit::getName)
        .containsExactlyInAnyOrder("inAMethod", "inABlock");
  }

  private static List<JavaCodeUnit> offenders(JavaClasses classes) {
    Iterable<JavaCodeUnit> waiting =
        Traverser.forGraph(MonitorsTest::callers)
            .breadthFirst(classes.get(Fiber.class).getMethod("suspend"));
    return StreamSupport.stream(waiting.spliterator(), false)
        .filter(
            method ->
                method.getModifiers().contains(JavaModifier.SYNCHRONIZED)
                    || withMonitors(method.getOwner()).contains(method.getName()))
        .toList();
  }

  /** What a lambda calls runs later, as the body of a new fiber does. */
  private static List<JavaCodeUnit> callers(JavaCodeUnit method) {
    return method.getCallsOfSelf().stream()
        .filter(call -> !call.isDeclaredInLambda())
        .map(JavaCodeUnitAccess::getOrigin)
        .toList();
  }

  private static Set<String> withMonitors(JavaClass type) {
    try (InputStream in = type.getSource().orElseThrow().getUri().toURL().openStream()) {
      return ClassFile.of().parse(in.readAllBytes()).methods().stream()
          .filter(
              method ->
                  method.code().stream()
                      .flatMap(code -> code.elementStream())
                      .anyMatch(MonitorInstruction.class::isInstance))
          .map(method -> method.methodName().stringValue())
          .collect(toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
