package org.branchgraph.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Part of a listing, with the way to fetch the next part unless it is the last. */
record Page<T extends @Nullable Object>(
    List<T> items, @Nullable Supplier<CompletableFuture<Page<T>>> next) {

  /** Fetches each page when the stream reaches it. */
  static <T> Stream<T> lazily(Supplier<CompletableFuture<Page<T>>> first) {
    var pages =
        new Spliterators.AbstractSpliterator<T>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private Iterator<T> items = Collections.emptyIterator();
          private @Nullable Supplier<CompletableFuture<Page<T>>> more = first;

          @Override
          public boolean tryAdvance(Consumer<? super T> action) {
            while (!items.hasNext()) {
              if (more == null) {
                return false;
              }
              Page<T> page = Futures.await(more);
              items = page.items().iterator();
              more = page.next();
            }
            action.accept(items.next());
            return true;
          }
        };
    return StreamSupport.stream(pages, false);
  }

  /** This page's items and those of all that follow. */
  CompletableFuture<List<T>> all() {
    if (next == null) {
      return CompletableFuture.completedFuture(items);
    }
    var result = new CompletableFuture<List<T>>();
    collect(new ArrayList<>(), result);
    return result;
  }

  private void collect(List<T> gathered, CompletableFuture<List<T>> result) {
    gathered.addAll(items);
    if (next == null) {
      result.complete(gathered);
      return;
    }
    next.get()
        .thenAccept(page -> page.collect(gathered, result))
        .whenComplete(
            (ignored, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
  }
}
