package org.branchgraph.core.image;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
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

  /** Reading the layers above the image takes a round trip. */
  private final boolean patchIsFar;

  /** Empty for a branch that is no fork. */
  private final List<Layer> below;

  private @Nullable PatchedWalk patched;
  private @Nullable Scout predictor;
  private @Nullable Lookahead predicted;

  ImageSource(
      Transaction transaction,
      Traverse query,
      LinkSource.Progress progress,
      Directory directory,
      List<Layer> below,
      boolean patchIsFar,
      Account memory) {
    this.patchIsFar = patchIsFar;
    this.transaction = transaction;
    this.query = query;
    this.progress = progress;
    this.directory = directory;
    this.below = below;
    this.memory = memory;
  }

  /** A page for each span. Those that are not known by their indexes are read together. */
  static List<Page> withOthers(
      List<Span> spans,
      IntFunction<@Nullable Page> known,
      Function<List<Span>, List<Page>> reader) {
    List<Page> pages = new ArrayList<>(spans.size());
    IntArrayList others = new IntArrayList();
    for (int i = 0; i < spans.size(); i++) {
      Page page = known.apply(i);
      pages.add(page == null ? Pages.EMPTY : page);
      if (page == null) {
        others.add(i);
      }
    }
    if (!others.isEmpty()) {
      Iterator<Page> read =
          reader.apply(others.intStream().mapToObj(spans::get).toList()).iterator();
      others.intStream().forEach(index -> pages.set(index, read.next()));
    }
    return pages;
  }

  @Override
  public List<Page> read(List<String> ids, List<Span> spans, int limit) {
    if (ids.isEmpty() || !transaction.isPlain()) {
      return fromShards(spans, limit);
    } else if (below.isEmpty() || query.getLinks()) {
      // It keeps an image in use, but a new one would serve it no better.
      directory.keepInUse(ids.size());
    } else if (patchedWalk() instanceof PatchedWalk walk) {
      return withOthers(
          spans, walk.pages(ids, spans, limit)::get, others -> fromShards(others, limit));
    } else {
      directory.note(below.getLast().stamp(), 0, ids.size());
    }
    return directory.layout().getHoldersCount() == 0 || !mayGuess()
        ? fromShards(spans, limit)
        : predicted(ids, spans, limit);
  }

  @Override
  public void close() {
    memory.close();
  }

  /** A strong transaction would conflict over what was read in vain. */
  private boolean mayGuess() {
    return !transaction.isStrong();
  }

  private List<Page> fromShards(List<Span> spans, int limit) {
    return transaction.read(spans, limit, false);
  }

  private List<Page> predicted(List<String> ids, List<Span> spans, int limit) {
    if (predictor == null || predicted == null) {
      predictor = scout(0);
      predicted = new Lookahead(this::fromShards, progress, memory);
    }
    List<Scout.Stop> starts = predictor.arriveAt(ids);
    List<Scout.Stop> route = predicted.wantsRoute(spans) ? predictor.route(starts) : List.of();
    List<Scout.Stop> settled = Scout.settledPart(route);
    Scout.Round round = predictor.ask(route, transaction.deadline());
    List<Page> pages = predicted.pages(spans, limit, settled);
    round.await();
    starts.forEach(predictor::take);
    return pages;
  }

  private @Nullable PatchedWalk patchedWalk() {
    if (patched == null) {
      int window = Directory.windowOf(directory.layout(), below.getLast().stamp());
      if (window >= 0) {
        Part direction = query.getIncoming() ? Part.IN : Part.OUT;
        patched = new PatchedWalk(transaction, scout(window), directory, below, direction);
        if (patchIsFar && mayGuess()) {
          patched.readPatchesAhead(progress, memory);
        }
      }
    }
    return patched;
  }

  private Scout scout(int window) {
    return new Scout(directory, window, query, progress, memory);
  }
}
