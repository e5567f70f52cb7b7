package org.branchgraph.core.graph;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Condition;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EditChunks;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.Value;

/** The stated limits on users' data, and the checks that refuse what breaks them. */
public final class Limits {
  /** For ids, types, prop names and link keys. */
  public static final int NAME_BYTES_MAX = 512;

  public static final int CONTENT_BYTES_MAX = 16 << 20;

  /** For one entity or link: the names and values as they are encoded. */
  public static final int PROPS_BYTES_MAX = 16 << 20;

  public static final int PROPS_MAX = 50_000;

  /** How many tables, or rows between the same junctions, may list one link. */
  public static final int ORIGINS_MAX = 100;

  /** Records of up to so many bytes are within both limits, since a prop takes 9 at least. */
  public static final int PROPS_SAFE_BYTES = 9 * PROPS_MAX;

  public static final int TRANSACTION_EDITS_MAX = 100_000;

  /** So many chunks may travel in the transaction that links them, and count only for that. */
  public static final int TRANSACTION_CHUNKS_MAX = 5000;

  public static final int TRANSACTION_BYTES_MAX = 64 << 20;

  /** Not counted against the limit, which is on users' bytes. */
  public static final int FRAMING_BYTES_PER_EDIT = 32;

  /** A node gives it to a commit that only makes chunks, and the log leaves such commits out. */
  public static final String UPLOAD_MESSAGE = "\036upload of chunks";

  private static final int MESSAGE_BYTES_MAX = 4096;

  /** What follows it in a stored message says what a merge brought, so no user may write it. */
  public static final String MERGE_MARK = "\036merge ";

  private Limits() {}

  public static void checkId(String id) {
    if (id.isEmpty()) {
      throw INVALID_ARGUMENT.because("an entity's id cannot be empty");
    }
    checkName("id", id);
  }

  public static boolean fitsName(String name) {
    return name.length() <= NAME_BYTES_MAX / 3 || Utf8.encodedLength(name) <= NAME_BYTES_MAX;
  }

  public static void checkName(String what, String name) {
    if (!fitsName(name)) {
      throw INVALID_ARGUMENT.because(
          "the %s '%s' has %s bytes, and the limit is %s"
              .formatted(
                  what, Ascii.truncate(name, 40, "..."), Utf8.encodedLength(name), NAME_BYTES_MAX));
    }
  }

  public static String checkMessage(String message) {
    if (Utf8.encodedLength(message) > MESSAGE_BYTES_MAX
        && Utf8.encodedLength(ImportMarks.read(message).getMessage()) > MESSAGE_BYTES_MAX) {
      throw INVALID_ARGUMENT.because("a commit's message may have 4,096 bytes; shorten it");
    } else if (message.contains(MERGE_MARK)) {
      throw INVALID_ARGUMENT.because("a commit's message may not hold U+001E followed by 'merge '");
    } else if (message.equals(UPLOAD_MESSAGE)) {
      throw INVALID_ARGUMENT.because("this message is reserved; choose another");
    }
    return message;
  }

  public static void checkTransaction(int edits, long encodedBytes) {
    if (edits > TRANSACTION_EDITS_MAX) {
      throw INVALID_ARGUMENT.because("a transaction may hold 100,000 edits; split this one");
    } else if (encodedBytes > TRANSACTION_BYTES_MAX + (long) edits * FRAMING_BYTES_PER_EDIT) {
      throw INVALID_ARGUMENT.because("a transaction may hold 64 MiB of edits; split this one");
    }
  }

  public static boolean fit(PropsSize props) {
    return props.bytes() <= PROPS_BYTES_MAX && props.count() <= PROPS_MAX;
  }

  /** An entity that an earlier release let grow past a limit may stay there, but not grow. */
  public static void checkGrowth(String id, PropsSize before, PropsSize after) {
    if (after.bytes() > Math.max(before.bytes(), PROPS_BYTES_MAX)) {
      throw INVALID_ARGUMENT.because(
          "the props of '%s' would be too large: %s bytes, and the limit is 16 MiB; split them over entities"
              .formatted(id, after.bytes()));
    } else if (after.count() > Math.max(before.count(), PROPS_MAX)) {
      throw INVALID_ARGUMENT.because(
          "the props of '%s' would be too many: %s, and the limit is 50,000; split them over entities"
              .formatted(id, after.count()));
    }
  }

  public static void check(Edit edit) {
    switch (edit.getKindCase()) {
      case CREATE -> checkEntity(edit.getCreate());
      case PUT -> checkEntity(edit.getPut());
      case SET -> checkChange(edit.getSet());
      case ADD -> checkAmounts(edit.getAdd());
      case SET_CONTENT ->
          checkContent(edit.getSetContent().getId(), edit.getSetContent().getContent());
      case LINK -> checkNewLink(edit.getLink());
      case UNLINK -> checkLink(edit.getUnlink());
      case DELETE -> checkDeletable(edit.getDelete());
      case KEEP -> checkId(edit.getKeep());
      case RELEASE -> checkId(edit.getRelease());
      case REQUIRE -> checkCondition(edit.getRequire());
      case CHUNKS -> checkChunks(edit.getChunks());
      case SET_FRAME -> throw INVALID_ARGUMENT.because("a frame has no rows");
      case KIND_NOT_SET -> throw INVALID_ARGUMENT.because("an edit is empty or of unknown kind");
    }
  }

  private static void checkChunks(EditChunks edit) {
    checkProps(edit.getId(), edit.getPrepare().getExpectedList());
    checkName("type", edit.getPrepare().getType());
    checkName("key", edit.getSet().getKey());
    String chunk = edit.getSet().getChunk();
    if (edit.getKindCase() == EditChunks.KindCase.KIND_NOT_SET || Chunks.isChunk(edit.getId())) {
      throw INVALID_ARGUMENT.because("'" + edit.getId() + "' cannot take this edit of chunks");
    } else if (!chunk.isEmpty()
        && !(Chunks.isChunk(chunk)
            && chunk.startsWith(Chunks.slotPrefix(edit.getSet().getKey())))) {
      throw INVALID_ARGUMENT.because("'" + chunk + "' is no chunk's id for this slot");
    }
  }

  private static void checkDeletable(String id) {
    checkId(id);
    if (id.equals(Keys.ROOT)) {
      throw INVALID_ARGUMENT.because("the entity 'root' cannot be deleted");
    }
  }

  private static void checkEntity(Entity entity) {
    checkName("type", entity.getType());
    checkProps(entity.getId(), entity.getPropsList());
    checkContent(entity.getId(), entity.getContent());
  }

  private static void checkChange(SetProps change) {
    checkProps(change.getId(), change.getPropsList());
    if (change.getPropsCount() > 0 && Chunks.isChunk(change.getId())) {
      throw INVALID_ARGUMENT.because(
          "'%s' is a chunk, whose props cannot change; leave out the type '~chunk'"
              .formatted(change.getId()));
    }
  }

  private static void checkNewLink(Link link) {
    checkLink(link);
    checkEnds(link.getSource(), link.getType(), link.getTarget(), link.getKey());
  }

  /** Merges and the collector take a chunk for a value, which nothing but a slot refers to. */
  public static void checkEnds(String source, String type, String target, String key) {
    if ((Chunks.isChunk(source) || Chunks.isChunk(target))
        && !Chunks.fillsSlot(source, type, target, key)) {
      throw INVALID_ARGUMENT.because(
          "'%s' is a chunk, which only its file or store may link; leave out the type '~chunk'"
              .formatted(Chunks.isChunk(target) ? target : source));
    }
  }

  private static void checkLink(Link link) {
    checkId(link.getTarget());
    checkName("link type", link.getType());
    checkName("link key", link.getKey());
    checkProps(link.getSource(), link.getPropsList());
    if (link.getOriginsCount() > ORIGINS_MAX) {
      throw INVALID_ARGUMENT.because(
          "a link has %s origins, and the limit is %s"
              .formatted(link.getOriginsCount(), ORIGINS_MAX));
    }
    for (int i = 0; i < link.getOriginsCount(); i++) {
      checkName("table name", link.getOrigins(i).getTable());
      checkName("row id", link.getOrigins(i).getRow());
    }
  }

  private static void checkContent(String id, ByteString content) {
    checkId(id);
    if (content.size() > CONTENT_BYTES_MAX) {
      throw INVALID_ARGUMENT.because(
          "the content of '%s' has %s bytes, and the limit is 16 MiB; write it as a file"
              .formatted(id, content.size()));
    } else if (Chunks.isChunk(id) && !Chunks.names(id, content)) {
      throw INVALID_ARGUMENT.because(
          "'" + id + "' is a chunk, whose content cannot change; write its file or array instead");
    }
  }

  private static void checkProps(String id, List<Prop> props) {
    checkId(id);
    checkGrowth(id, PropsSize.NONE, PropsSize.of(props));
    for (Prop prop : props) {
      if (prop.getName().isEmpty()) {
        throw INVALID_ARGUMENT.because("a prop of '" + id + "' has an empty name");
      }
      checkName("prop name", prop.getName());
      Value value = prop.getValue();
      if (value.getKindCase() == Value.KindCase.KIND_NOT_SET && value.getSerializedSize() > 0) {
        throw INVALID_ARGUMENT.because(
            "prop '%s' of '%s' has a value of unknown kind".formatted(prop.getName(), id));
      }
      for (Value element : value.getList().getValuesList()) {
        if (element.hasList() || element.getKindCase() == Value.KindCase.KIND_NOT_SET) {
          throw INVALID_ARGUMENT.because(
              "the list in prop '%s' of '%s' may hold only bools, numbers, text and bytes"
                  .formatted(prop.getName(), id));
        }
      }
    }
  }

  private static void checkCondition(Condition condition) {
    Prop equal =
        Prop.newBuilder().setName(condition.getProp()).setValue(condition.getEqualTo()).build();
    checkProps(condition.getId(), List.of(equal));
    String subject = Values.subject(condition.getId(), condition.getProp());
    if ((condition.hasAtLeast() && !Values.isNumber(condition.getAtLeast()))
        || (condition.hasAtMost() && !Values.isNumber(condition.getAtMost()))) {
      throw INVALID_ARGUMENT.because("a bound on " + subject + " must be a number");
    } else if (condition.hasEqualTo()
        ? Values.isMissing(condition.getEqualTo())
        : !condition.hasAtLeast() && !condition.hasAtMost()) {
      throw INVALID_ARGUMENT.because(
          "the condition on " + subject + " needs a bound, or a value to equal");
    }
  }

  private static void checkAmounts(SetProps add) {
    checkChange(add);
    for (Prop prop : add.getPropsList()) {
      if (!Values.isNumber(prop.getValue())) {
        throw INVALID_ARGUMENT.because(
            "only a number can be added to prop '%s' of '%s'"
                .formatted(prop.getName(), add.getId()));
      } else if (Double.isNaN(prop.getValue().getReal())) {
        throw INVALID_ARGUMENT.because(
            "adding NaN would wipe out prop '%s' of '%s'; set it, if that is meant"
                .formatted(prop.getName(), add.getId()));
      }
    }
  }
}
