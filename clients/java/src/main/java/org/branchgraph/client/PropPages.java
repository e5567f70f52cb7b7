package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.api.Request;

/** Completes an answer whose last entity has more props than a reply can hold. */
final class PropPages {
  private final Conversation conversation;
  private final Request.Builder read;
  private final Answer answer;
  private final CompletableFuture<Answer> result;
  private final Entity first;
  private final Map<String, Object> props;
  private boolean kept;

  PropPages(
      Conversation conversation,
      Request.Builder read,
      Answer answer,
      CompletableFuture<Answer> result) {
    this.conversation = conversation;
    this.read = read;
    this.answer = answer;
    this.result = result;
    first = lastEntity(answer);
    props = new TreeMap<>(first.props());
    kept = first.kept();
  }

  void fetch(ByteString cursor) {
    var request = Request.newBuilder();
    request.getGetBuilder().addIds(first.id()).setPropsCursor(cursor);
    if (read.hasEditsSeen()) {
      request.setEditsSeen(read.getEditsSeen());
    }
    conversation
        .exchange(List.of(), request)
        .whenComplete(
            (page, error) -> {
              if (error == null) {
                add(page);
              } else {
                result.completeExceptionally(error);
              }
            });
  }

  private void add(Answer page) {
    props.putAll(lastEntity(page).props());
    page.removedProps.forEach(props::remove);
    kept |= lastEntity(page).kept();
    if (!page.propsCursor.isEmpty()) {
      fetch(page.propsCursor);
      return;
    }
    var whole =
        new Entity(
            first.id(), first.type(), Collections.unmodifiableMap(props), first.content(), kept);
    List<Answer.Found> found = new ArrayList<>(answer.found);
    Answer.Found last = found.remove(found.size() - 1);
    found.add(new Answer.Found(whole, last.links(), last.changes()));
    answer.found = found;
    result.complete(answer);
  }

  private static Entity lastEntity(Answer answer) {
    return Objects.requireNonNull(answer.found.get(answer.found.size() - 1).entity());
  }
}
