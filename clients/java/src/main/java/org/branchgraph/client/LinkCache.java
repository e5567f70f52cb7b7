package org.branchgraph.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import org.branchgraph.api.LinksVersion;
import org.jspecify.annotations.Nullable;

/**
 * The long lists of outgoing links that were read last. None is ever used without asking a node
 * what differs from it. Thread-safe.
 */
final class LinkCache {
  static final int LINKS_MIN = 64;

  private static final long BYTES_MAX = 128 << 20;
  private static final int ENTRY_BYTES = 1024;

  /** Another read's node may have failed, which must not hold this one up for long. */
  private static final long PATIENCE_MILLIS = 1000;

  record Key(BranchKey branch, String id) {}

  record Held(LinksVersion version, LinkList links) {
    boolean isAsAt(LinksVersion other) {
      return version.getOrigin() == other.getOrigin()
          && version.getUnchangedSince() <= other.getStamp()
          && other.getStamp() <= version.getStamp();
    }
  }

  private final Cache<Key, Held> lists;
  private final ConcurrentMap<Key, CompletableFuture<Boolean>> loads = new ConcurrentHashMap<>();

  LinkCache() {
    this(Math.min(BYTES_MAX, Runtime.getRuntime().maxMemory() / 16));
  }

  LinkCache(long bytes) {
    lists =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1) // More would divide the room, and refuse the longest lists.
            .maximumWeight(bytes)
            .<Key, Held>weigher((key, held) -> Ints.saturatedCast(ENTRY_BYTES + held.links.bytes()))
            .build();
  }

  @Nullable Held get(Key key) {
    return lists.getIfPresent(key);
  }

  /** Keeps the list, unless a later one has come first. */
  void keep(Key key, Held list) {
    lists
        .asMap()
        .merge(
            key,
            list,
            (old, next) -> old.version.getStamp() > next.version.getStamp() ? old : next);
  }

  /** Forgets a list that a node had no use for, unless another has taken its place. */
  void forget(Key key, Held list) {
    // Not remove(key, list), which would compare all the links.
    lists
        .asMap()
        .computeIfPresent(key, (same, old) -> old.version.equals(list.version) ? null : old);
  }

  /**
   * Completes when the fetching of this list's pages is over, or overdue; null if there is none.
   */
  @Nullable CompletableFuture<Boolean> loadOf(Key key) {
    return loads.isEmpty() ? null : loads.get(key);
  }

  /** Fetches a list of several pages, and lets other reads of it wait for that. */
  <T> CompletableFuture<T> load(Key key, Supplier<CompletableFuture<T>> fetch) {
    CompletableFuture<Boolean> over = Futures.after(PATIENCE_MILLIS * 1000);
    loads.putIfAbsent(key, over);
    over.thenRun(() -> loads.remove(key, over));
    return fetch
        .get()
        .whenComplete(
            (list, error) -> {
              loads.remove(key, over);
              over.complete(true);
            });
  }
}
