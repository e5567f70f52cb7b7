package org.branchgraph.client;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.Committed;
import org.branchgraph.api.ContentRange;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.Problem;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.ShutOutNodes;
import org.branchgraph.api.Stretch;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one session's {@code Replies}. Entities and links are most of their bytes, and go
 * straight into the user's records: by way of the generated classes they would take three times the
 * objects.
 *
 * <p>Each method reads the message of its name, and its cases are the fields of the {@code .proto}.
 */
final class AnswerDecoder {
  private static final int NUMBER = WIRETYPE_VARINT;
  private static final int SIZED = WIRETYPE_LENGTH_DELIMITED;
  private static final byte[] NOTHING = {};

  private final Names names = new Names();
  private final CodedInputStream idle = CodedInputStream.newInstance(NOTHING);
  private byte[] bytes = NOTHING;
  private int start;
  private CodedInputStream in = idle;

  private String lastSource = "";
  private List<String> removedProps = List.of();

  Answers parse(byte[] frame, int offset, int length) throws IOException {
    bytes = frame;
    start = offset;
    in = CodedInputStream.newInstance(frame, offset, length);
    try {
      return replies();
    } finally {
      bytes = NOTHING;
      in = idle;
    }
  }

  private Answers replies() throws IOException {
    var answers = new Answers();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> answers.all.add(reply());
        case 2 << 3 | NUMBER -> answers.now = in.readInt64();
        case 3 << 3 | NUMBER -> answers.draining = in.readBool();
        case 4 << 3 | NUMBER -> answers.cutOff = in.readBool();
        case 5 << 3 | SIZED -> answers.nodes = with(answers.nodes, in.readString());
        case 6 << 3 | SIZED -> answers.partners = with(answers.partners, in.readString());
        case 7 << 3 | NUMBER -> answers.queuedMillis = in.readUInt32();
        case 8 << 3 | SIZED -> answers.shutOut = generated(ShutOutNodes.parser());
        case 15 << 3 | SIZED -> answers.end = generated(Problem.parser());
        case 90 << 3 | NUMBER -> answers.cold = in.readBool();
        default -> in.skipField(tag);
      }
    }
    return answers;
  }

  private Answer reply() throws IOException {
    var answer = new Answer();
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | NUMBER -> answer.id = in.readUInt64();
        case 2 << 3 | NUMBER -> answer.snapshot = in.readInt64();
        case 3 << 3 | SIZED -> answer.betterNode = name();
        case 4 << 3 | SIZED -> answer.problem = generated(Problem.parser());
        case 5 << 3 | SIZED -> {
          entities(answer);
          answer.removedProps = removedProps;
          removedProps = List.of();
        }
        case 6 << 3 | SIZED -> answer.links = linkPage();
        case 7 << 3 | SIZED -> answer.ids = generated(IdPage.parser());
        case 8 << 3 | SIZED -> answer.committed = generated(Committed.parser());
        case 9 << 3 | SIZED ->
            answer.stretches = with(answer.stretches, generated(Stretch.parser()));
        case 10 << 3 | NUMBER -> answer.betterLane = in.readUInt32();
        case 12 << 3 | NUMBER -> answer.snapshotAgeMillis = in.readUInt32();
        case 11 << 3 | SIZED -> answer.linksVersion = generated(LinksVersion.parser());
        case 15 << 3 | SIZED -> answer.query = generated(QueryPage.parser());
        case 16 << 3 | NUMBER -> answer.snapshotMayTrail = in.readBool();
        case 17 << 3 | SIZED -> answer.readSet = ByteString.copyFrom(in.readByteArray());
        case 50 << 3 | SIZED -> answer.content = generated(ContentRange.parser());
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    return answer;
  }

  private void entities(Answer answer) throws IOException {
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> answer.found = with(answer.found, found());
        case 2 << 3 | SIZED -> answer.scanCursor = in.readBytes();
        case 3 << 3 | SIZED -> answer.propsCursor = in.readBytes();
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
  }

  private Answer.Found found() throws IOException {
    Entity entity = null;
    Answer.Links links = Answer.Links.NONE;
    Answer.Changes changes = null;
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> entity = entity();
        case 2 << 3 | SIZED -> links = linkPage();
        case 3 << 3 | SIZED -> changes = linkChanges();
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    return new Answer.Found(entity, links, changes);
  }

  private Entity entity() throws IOException {
    String id = "";
    String type = "";
    Map<String, Object> props = null;
    ByteString content = ByteString.EMPTY;
    boolean kept = false;
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> id = in.readString();
        case 2 << 3 | SIZED -> type = name();
        case 3 << 3 | SIZED -> props = prop(props);
        case 4 << 3 | SIZED -> content = in.readBytes();
        case 5 << 3 | NUMBER -> kept = in.readBool();
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    return new Entity(id, type, sealed(props), content, kept);
  }

  private Answer.Links linkPage() throws IOException {
    List<Link> links = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> links.add(link());
        case 2 << 3 | SIZED -> cursor = in.readBytes();
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    return new Answer.Links(links, cursor);
  }

  private Answer.Changes linkChanges() throws IOException {
    List<Link> set = List.of();
    List<Link> removed = List.of();
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> set = with(set, link());
        case 2 << 3 | SIZED -> removed = with(removed, link());
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    return new Answer.Changes(set, removed);
  }

  private Link link() throws IOException {
    String source = "";
    String type = "";
    String target = "";
    String key = "";
    Map<String, Object> props = null;
    List<Link.Origin> origins = List.of();
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> source = source();
        case 2 << 3 | SIZED -> type = name();
        case 3 << 3 | SIZED -> target = in.readString();
        case 4 << 3 | SIZED -> key = in.readString();
        case 5 << 3 | SIZED -> props = prop(props);
        case 6 << 3 | SIZED -> origins = origin(origins);
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    return new Link(source, type, target, key, sealed(props), origins);
  }

  /** Adds the origin to those read so far. Most links have one at most. */
  private List<Link.Origin> origin(List<Link.Origin> earlier) throws IOException {
    String table = "";
    String row = "";
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> table = name();
        case 2 << 3 | SIZED -> row = in.readString();
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    var origin = new Link.Origin(table, row);
    return earlier.isEmpty()
        ? List.of(origin)
        : Stream.concat(earlier.stream(), Stream.of(origin)).toList();
  }

  /** Adds the prop to those read so far, if any. */
  private Map<String, Object> prop(@Nullable Map<String, Object> earlier) throws IOException {
    String name = "";
    Object value = null;
    int outer = enter();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (tag) {
        case 1 << 3 | SIZED -> name = name();
        case 2 << 3 | SIZED -> value = Values.decode(generated(Value.parser()));
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outer);
    Map<String, Object> props = earlier != null ? earlier : new LinkedHashMap<>();
    if (value != null) {
      props.put(name, value);
    } else {
      removedProps = with(removedProps, name);
    }
    return props;
  }

  private String name() throws IOException {
    int from = skipText();
    return names.of(bytes, from, position());
  }

  /** Outgoing links all have the same source, and share one string. */
  private String source() throws IOException {
    int from = skipText();
    int size = position() - from;
    boolean same = size == lastSource.length();
    for (int i = 0; same && i < size; i++) {
      same = bytes[from + i] == lastSource.charAt(i); // Beyond ASCII a byte is negative.
    }
    if (!same) {
      lastSource = new String(bytes, from, size, UTF_8);
    }
    return lastSource;
  }

  /** Returns where in {@link #bytes} the text began. */
  private int skipText() throws IOException {
    int size = in.readRawVarint32();
    in.skipRawBytes(size);
    return position() - size;
  }

  private int position() {
    return start + in.getTotalBytesRead();
  }

  private int enter() throws IOException {
    return in.pushLimit(in.readRawVarint32());
  }

  private <M extends MessageLite> M generated(Parser<M> parser) throws IOException {
    return in.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
  }

  private static <T> List<T> with(List<T> earlier, T item) {
    List<T> items = earlier.isEmpty() ? new ArrayList<>(1) : earlier;
    items.add(item);
    return items;
  }

  private static Map<String, Object> sealed(@Nullable Map<String, Object> props) {
    return props == null ? Map.of() : Collections.unmodifiableMap(props);
  }
}
