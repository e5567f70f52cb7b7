package org.branchgraph.core.image;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;

/** Reads many entities, or a range of them, from an image: in one round, with one call a part. */
final class EntityScans {
  private static final long CALL_MILLIS = 1000;

  private EntityScans() {}

  /** As {@link LayerImages#scan}, at a stamp that the image has. */
  static Promise<List<Page>> start(
      Directory directory, ScanPart shell, List<Span> spans, Deadline deadline) {
    ImageLayout layout = directory.layout();
    SortedMap<Integer, List<Integer>> byPart = new TreeMap<>();
    for (int i = 0; i < spans.size(); i++) {
      int part = HashRange.partOf(spans.get(i).hash(), layout.getHoldersCount());
      byPart.computeIfAbsent(part, unused -> new ArrayList<>()).add(i);
    }
    List<Page> pages = new ArrayList<>(Lists.transform(spans, Pages::unread));
    List<Promise<Done>> calls = new ArrayList<>();
    byPart.forEach(
        (part, indexes) -> {
          ScanPart request =
              shell.toBuilder()
                  .setName(ImageCalls.partOf(layout, part))
                  .addAllSpans(Span.toMessages(Lists.transform(indexes, spans::get)))
                  .setRoom(shell.getRoom() / spans.size() * indexes.size())
                  .build();
          Promise<Done> ended = new Promise<>();
          calls.add(ended);
          directory
              .read(
                  layout.getHolders(part),
                  ImageCalls.SCAN,
                  request,
                  deadline.halfWithin(CALL_MILLIS))
              .onDone(
                  reply -> {
                    for (int i = 0;
                        i < indexes.size() && reply.failure() == null && directory.isCurrent();
                        i++) {
                      pages.set(indexes.get(i), Page.of(reply.await().getPages(i)));
                    }
                    ended.complete(Done.DONE);
                  });
        });
    return Promise.all(calls).map(unused -> pages);
  }

  /** The holder's side. It may take milliseconds, and so runs on a worker. */
  static PartPages serve(EntityPart part, ScanPart request) {
    PartPages.Builder reply = PartPages.newBuilder();
    int room = request.getRoom();
    for (Span span : Span.of(request.getSpansList())) {
      Page page =
          span.isPoint()
              ? part.point(span, request.getWindow(), room)
              : part.range(span, request.getLimit(), room);
      room -= page == null ? 0 : page.bytes();
      reply.addPages((page == null ? Pages.unread(span) : page).toMessage());
    }
    return reply.build();
  }
}
