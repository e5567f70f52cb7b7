package org.branchgraph.core.transaction.plan;

import java.util.List;
import org.branchgraph.api.Column;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Frame;
import org.branchgraph.api.Get;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.CommitRequestOrBuilder;

/** About how many bytes of the heap things take, with the objects around their data. */
public final class Weights {
  /** An open transaction, with the fiber and the messages of a request. */
  public static final int TRANSACTION = 3 << 10;

  /** A map's entry for a name, or for a key. */
  public static final int ENTRY = 120;

  private static final int EDIT = 200;
  private static final int PROP = 130;
  private static final int CELL = 90;
  private static final int PACKED_ROW = 72;
  private static final int PACKED_CELL = 4;
  private static final int ELEMENT = 48;
  private static final int RECORD = 200;

  /** A replica holds a commit as a log entry, in fragments, and in the store's batch. */
  private static final int COPIES_ON_REPLICA = 3;

  private Weights() {}

  /** All but its edits. */
  public static long ofOperation(Request request) {
    return switch (request.getOperationCase()) {
      case GET -> of(request.getGet());
      case FRAME ->
          request.getFrame().getSerializedSize()
              + ENTRY
                  * ((long) request.getFrame().getIdsCount() + request.getFrame().getPropsCount());
      case QUERY ->
          request.getQuery().getSerializedSize()
              + CELL * (long) request.getQuery().getParametersCount();
      case SCAN, LINKS, CONTENT, TRAVERSE, COMMIT, ROLLBACK, RESOLVE, OPERATION_NOT_SET -> 0;
    };
  }

  private static long of(Get get) {
    long weight = get.getPropsCursor().size() + ELEMENT * (long) get.getHeldCount();
    for (int i = 0; i < get.getIdsCount(); i++) {
      weight += ENTRY + Character.BYTES * (long) get.getIds(i).length();
    }
    return weight;
  }

  /** With each frame's rows {@linkplain WritePlan.PackedRow packed}. */
  public static long ofEdits(List<Edit> edits) {
    long weight = 0;
    for (Edit edit : edits) {
      weight +=
          EDIT
              + edit.getSerializedSize()
              + switch (edit.getKindCase()) {
                case CREATE -> ofProps(edit.getCreate().getPropsList());
                case PUT -> ofProps(edit.getPut().getPropsList());
                case SET -> ofProps(edit.getSet().getPropsList());
                case ADD -> ofProps(edit.getAdd().getPropsList());
                case LINK ->
                    ofProps(edit.getLink().getPropsList())
                        + PROP * (long) edit.getLink().getOriginsCount();
                case UNLINK -> ofProps(edit.getUnlink().getPropsList());
                case REQUIRE ->
                    PROP
                        + ELEMENT
                            * (long) edit.getRequire().getEqualTo().getList().getValuesCount();
                case SET_FRAME -> ofPackedRows(edit.getSetFrame());
                case CHUNKS -> ofProps(edit.getChunks().getPrepare().getExpectedList());
                case SET_CONTENT, DELETE, KEEP, RELEASE, KIND_NOT_SET -> 0;
              };
    }
    return weight;
  }

  private static long ofProps(List<Prop> props) {
    long weight = 0;
    for (Prop prop : props) {
      weight += PROP + ELEMENT * (long) prop.getValue().getList().getValuesCount();
    }
    return weight;
  }

  private static long ofPackedRows(Frame frame) {
    long weight = frame.getSerializedSize() + PACKED_ROW * (long) frame.getIdsCount();
    for (Column column : frame.getColumnsList()) {
      weight += (PACKED_CELL + column.getNameBytes().size()) * cells(column) + ofElements(column);
    }
    return weight;
  }

  /** What the frames take for a moment, while their rows are checked. */
  public static long ofUnpackedFrames(List<Edit> edits) {
    long weight = 0;
    for (Edit edit : edits) {
      weight += edit.hasSetFrame() ? ofUnpackedRows(edit.getSetFrame()) : 0;
    }
    return weight;
  }

  private static long ofUnpackedRows(Frame frame) {
    return EDIT * (long) frame.getIdsCount()
        + CELL * frame.getColumnsList().stream().mapToLong(Weights::cells).sum();
  }

  private static long cells(Column column) {
    return column.getRows().size() / Integer.BYTES;
  }

  private static long ofElements(Column column) {
    return column.getValuesList().stream()
        .mapToLong(value -> ELEMENT * (long) value.getList().getValuesCount())
        .sum();
  }

  public static long ofSpan(Span span) {
    return ENTRY + span.getFrom().size() + span.getTo().size();
  }

  /** Its content is its edit's. */
  static long ofRecord(Version record) {
    return RECORD + record.getKey().size() + record.getValue().size();
  }

  /** Of what was drawn for a plan's records and checks, what its request does not keep. */
  public static long freedAfterPlanning(CommitRequestOrBuilder request) {
    long versions =
        (long) (RECORD - PageWriter.bytesOf(0, 0)) * request.getRecordCount()
            + request.getRecords().size();
    return versions + (long) ENTRY * request.getChecksCount();
  }

  /** What a replica needs to log and apply it. */
  public static long onReplica(CommitRequest commit) {
    long records =
        commit.getRecordCount() + commit.getOperationsCount() + commit.getChecksCount() / 2;
    return COPIES_ON_REPLICA * (long) commit.getSerializedSize() + RECORD * records;
  }
}
