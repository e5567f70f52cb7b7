package org.branchgraph.core.api;

import io.grpc.MethodDescriptor;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;

/**
 * One lane's public calls, apart from the session stream. All are unary; long results are paged.
 */
public final class Api {
  /** Runs in a fiber, and refuses by throwing a {@link org.branchgraph.core.runtime.Failure}. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handle(Caller caller, Q request, Deadline deadline);
  }

  private record Entry<Q, R>(
      MethodDescriptor<Q, R> method, Caller.Role role, Handler<Q, R> handler) {}

  private final Map<String, Entry<?, ?>> entries = new LinkedHashMap<>();

  public <Q, R> void serve(MethodDescriptor<Q, R> method, Caller.Role role, Handler<Q, R> handler) {
    entries.put(method.getFullMethodName(), new Entry<>(method, role, handler));
  }

  public Collection<MethodDescriptor<?, ?>> methods() {
    return entries.values().stream().<MethodDescriptor<?, ?>>map(Entry::method).toList();
  }

  /** Whether the call is one that a reader may make. */
  public boolean onlyReads(MethodDescriptor<?, ?> method) {
    Entry<?, ?> entry = Invariants.present(entries.get(method.getFullMethodName()), "a handler");
    return entry.role() == Caller.Role.READER;
  }

  /** Checks the caller's role and runs the call, in the calling fiber. */
  public <Q, R> R call(MethodDescriptor<Q, R> method, Caller caller, Q request, Deadline deadline) {
    @SuppressWarnings("unchecked") // It was registered under this very method.
    Entry<Q, R> entry =
        (Entry<Q, R>) Invariants.present(entries.get(method.getFullMethodName()), "a handler");
    caller.require(entry.role());
    return entry.handler().handle(caller, request, deadline);
  }
}
