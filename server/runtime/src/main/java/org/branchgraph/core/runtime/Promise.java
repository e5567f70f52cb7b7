package org.branchgraph.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A result that comes later. It belongs to one lane. The first completion wins. */
public final class Promise<T> {
  private @Nullable T value;
  private @Nullable Failure failure;

  /** Nearly all promises have only the one. */
  private @Nullable Consumer<Promise<T>> firstListener;

  private @Nullable List<Consumer<Promise<T>>> listeners;

  public static <T> Promise<T> of(T value) {
    Promise<T> promise = new Promise<>();
    promise.complete(value);
    return promise;
  }

  public static <T> Promise<T> failed(Failure cause) {
    Promise<T> promise = new Promise<>();
    promise.fail(cause);
    return promise;
  }

  /** Awaits each in turn, and throws the first failure met. */
  public static <T> List<T> awaitAll(List<Promise<T>> promises) {
    List<T> values = new ArrayList<>(promises.size());
    for (Promise<T> promise : promises) {
      values.add(promise.await());
    }
    return values;
  }

  /** As {@link #awaitAll}, without a wait. */
  public static <T> Promise<List<T>> all(List<Promise<T>> promises) {
    Promise<List<T>> result = new Promise<>();
    collect(promises, new ArrayList<>(promises.size()), result);
    return result;
  }

  private static <T> void collect(
      List<Promise<T>> promises, List<T> values, Promise<List<T>> result) {
    while (values.size() < promises.size()) {
      Promise<T> next = promises.get(values.size());
      if (next.failure != null) {
        result.fail(next.failure);
        return;
      } else if (next.value == null) {
        next.onDone(unused -> collect(promises, values, result));
        return;
      }
      values.add(next.value);
    }
    result.complete(values);
  }

  /** What the function makes of the value. It runs as a listener does, and must not throw. */
  public <R> Promise<R> map(Function<T, R> function) {
    if (value != null) {
      return of(function.apply(value));
    }
    Promise<R> result = new Promise<>();
    onDone(
        done -> {
          if (done.failure != null) {
            result.fail(done.failure);
          } else {
            result.complete(function.apply(done.await()));
          }
        });
    return result;
  }

  public boolean isDone() {
    return value != null || failure != null;
  }

  public @Nullable Failure failure() {
    return failure;
  }

  public void complete(T result) {
    if (!isDone()) {
      value = result;
      notifyListeners();
    }
  }

  public void fail(Failure cause) {
    if (!isDone()) {
      failure = cause;
      notifyListeners();
    }
  }

  /** Ends as the other promise does. */
  public void follow(Promise<T> other) {
    other.onDone(
        done -> {
          if (done.failure != null) {
            fail(done.failure);
          } else {
            complete(done.await());
          }
        });
  }

  /** The listener runs inside the call that ends this promise, so it must not await another. */
  public void onDone(Consumer<Promise<T>> listener) {
    if (isDone()) {
      listener.accept(this);
      return;
    } else if (firstListener == null) {
      firstListener = listener;
      return;
    }
    if (listeners == null) {
      listeners = new ArrayList<>(2);
    }
    listeners.add(listener);
  }

  /** Suspends the calling fiber until this ends, and returns what it failed with, if anything. */
  public @Nullable Failure settle() {
    if (!isDone()) {
      Fiber fiber = Fiber.current();
      onDone(unused -> fiber.wake());
      Fiber.suspend();
    }
    return failure;
  }

  /** Suspends the calling fiber until this ends, and returns its value or throws its failure. */
  public T await() {
    Failure failed = settle();
    if (failed != null) {
      throw failed;
    }
    return Invariants.present(value, "a promise's value");
  }

  /** As {@link #await()}, but gives up at the deadline. The work itself goes on. */
  public T await(Deadline deadline, String awaited) {
    if (!endsBy(deadline)) {
      throw Failure.Kind.UNAVAILABLE.because("timed out waiting for " + awaited);
    }
    return await();
  }

  private record WakeUp(Promise<Done> woken) implements Lane.Timeout {
    @Override
    public boolean isNeeded() {
      return !woken.isDone();
    }

    @Override
    public void run() {
      woken.complete(Done.DONE);
    }
  }

  /** Suspends the calling fiber until this ends or the deadline passes, and says which. */
  public boolean endsBy(Deadline deadline) {
    if (!isDone()) {
      Promise<Done> woken = new Promise<>();
      Consumer<Promise<T>> waker = unused -> woken.complete(Done.DONE);
      onDone(waker);
      deadline.lane().schedule(deadline.millisLeft(), new WakeUp(woken));
      woken.await();
      forget(waker);
    }
    return isDone();
  }

  /** A promise that is polled for long would otherwise keep every wait that has timed out. */
  private void forget(Consumer<Promise<T>> listener) {
    if (listeners != null && listener.equals(firstListener)) {
      firstListener = listeners.removeFirst();
    } else if (listeners != null) {
      listeners.remove(listener);
    } else if (listener.equals(firstListener)) {
      firstListener = null;
    }
    listeners = listeners == null || listeners.isEmpty() ? null : listeners;
  }

  private void notifyListeners() {
    Consumer<Promise<T>> first = firstListener;
    List<Consumer<Promise<T>>> waiting = listeners;
    firstListener = null;
    listeners = null;
    if (first != null) {
      first.accept(this);
    }
    if (waiting != null) {
      for (Consumer<Promise<T>> listener : waiting) {
        listener.accept(this);
      }
    }
  }
}
