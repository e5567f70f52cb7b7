package org.branchgraph.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/**
 * Marks the test of an open bug. It counts as skipped while it fails in the way that is named. If
 * it passes, or fails in another way, as in its setup, it fails the run. Of a test with several
 * seeds, each that fails must do so in the way that is named.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.Judge.class)
public @interface KnownIssue {
  String cause();

  /** A regular expression that is found in the message of one assertion, and of no other. */
  String failsWith();

  final class Judge implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
      KnownIssue issue = call.getExecutable().getAnnotation(KnownIssue.class);
      judge(issue.cause(), issue.failsWith(), test::proceed);
    }

    static void judge(String cause, String failsWith, Executable test) {
      try {
        test.execute();
      } catch (Throwable failure) {
        if (failure instanceof SeedFailures seeds) {
          seeds
              .failures()
              .forEach(each -> requireNamed(failsWith, SeedFailures.beginningOf(each), each));
        } else {
          requireNamed(failsWith, failure.toString(), failure);
        }
        throw new TestAbortedException("Known issue: " + cause, failure);
      }
      throw new AssertionError("It passes; remove its mark and its row in the known issues");
    }

    private static void requireNamed(String failsWith, String message, Throwable failure) {
      if (!Pattern.compile(failsWith, Pattern.DOTALL).matcher(message).find()) {
        throw new AssertionError("It fails, but not with /" + failsWith + "/: " + message, failure);
      }
    }
  }
}
