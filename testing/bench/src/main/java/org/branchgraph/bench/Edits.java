package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.branchgraph.client.Transaction;

/** Takes the edits of one weak commit, for whichever client is to send them. */
interface Edits {
  void set(String id, Map<String, Object> props);

  void setContent(String id, ByteString content);

  void create(String id, String type, Map<String, Object> props, ByteString content);

  /** Returns the new link's key. */
  String link(String source, String type, String target);

  void link(String source, String type, String target, String key);

  void unlink(String source, String type, String target, String key);

  static Edits of(Transaction tx) {
    return new Edits() {
      @Override
      public void set(String id, Map<String, Object> props) {
        tx.set(id, props);
      }

      @Override
      public void setContent(String id, ByteString content) {
        tx.setContent(id, content);
      }

      @Override
      public void create(String id, String type, Map<String, Object> props, ByteString content) {
        tx.create(id, type, props, content);
      }

      @Override
      public String link(String source, String type, String target) {
        return tx.link(source, type, target);
      }

      @Override
      public void link(String source, String type, String target, String key) {
        tx.link(source, type, target, key, Map.of());
      }

      @Override
      public void unlink(String source, String type, String target, String key) {
        tx.unlink(source, type, target, key);
      }
    };
  }
}
