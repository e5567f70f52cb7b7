package org.branchgraph.core.image;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.LinkSource;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/** One traversal's links. It turns to the image as soon as there is one, and reads the rest. */
final class ImageSource implements LinkSource {
  private final Transaction transaction;
  private final Traverse query;
  private final LinkSource.Progress progress;
  private final Directory directory;
  private final Account memory;

  /** Empty for a branch that is no fork. */
  private final List<Layer> below;

  private @Nullable PatchedWalk patched;
  private @Nullable PredictedWalk predicted;

  ImageSource(
      Transaction transaction,
      Traverse query,
      LinkSource.Progress progress,
      Directory directory,
      List<Layer> below,
      Account memory) {
    this.transaction = transaction;
    this.query = query;
    this.progress = progress;
    this.directory = directory;
    this.below = below;
    this.memory = memory;
  }

  @Override
  public List<Page> read(List<String> ids, List<Span> spans, int limit) {
    Map<String, Page> known =
        ids.isEmpty() || !transaction.isPlain()
            ? Map.of()
            : fromImage(ids, spans.subList(0, ids.size()), limit);
    IntFunction<@Nullable Page> knownAt = i -> i < ids.size() ? known.get(ids.get(i)) : null;
    List<Span> others =
        IntStream.range(0, spans.size())
            .filter(i -> knownAt.apply(i) == null)
            .mapToObj(spans::get)
            .toList();
    Iterator<Page> read = transaction.read(others, limit, false).iterator();
    List<Page> pages = new ArrayList<>(spans.size());
    for (int i = 0; i < spans.size(); i++) {
      pages.add(knownAt.apply(i) instanceof Page page ? page : read.next());
    }
    return pages;
  }

  @Override
  public void close() {
    memory.close();
  }

  private Map<String, Page> fromImage(List<String> ids, List<Span> spans, int limit) {
    if (below.isEmpty() || query.getLinks()) {
      // It keeps an image in use, but a new one would serve it no better.
      directory.note(0, ids.size(), 0);
    } else if (patchedWalk() instanceof PatchedWalk walk) {
      return walk.pages(ids, spans, limit);
    } else {
      directory.note(below.getLast().stamp(), 0, ids.size());
    }
    // A strong transaction would conflict over what was read in vain.
    if (predicted == null && !transaction.isStrong() && directory.layout().getHoldersCount() > 0) {
      predicted = new PredictedWalk(transaction, scout(0), query, memory);
    }
    // The start is often a hub, or has changed, and then nothing comes as predicted.
    return predicted == null || progress.depth() == 0 ? Map.of() : predicted.pages(ids);
  }

  private @Nullable PatchedWalk patchedWalk() {
    if (patched == null) {
      int window = Directory.windowOf(directory.layout(), below.getLast().stamp());
      if (window >= 0) {
        Part direction = query.getIncoming() ? Part.IN : Part.OUT;
        patched = new PatchedWalk(transaction, scout(window), directory, below, direction);
      }
    }
    return patched;
  }

  private Scout scout(int window) {
    return new Scout(directory, window, query, progress, memory);
  }
}
