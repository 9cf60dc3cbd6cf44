-- Collects the changes of a transaction, and refuses a commit that skips the barrier.
--
-- A transaction's state is in transaction-local settings, which follow savepoints and, unlike a
-- shared table, cause no serialization failures:
--   pulse.keys        the changed keys, each between spaces
--   pulse.cluster_id  the cluster to which the database is attached, if any
--   pulse.generation  the generation that the cluster's store must have reached
--   pulse.receipt     the cluster whose barrier the changes have passed, and their digest
--   pulse.confirmed   optional: the same with the changes as text, which is cheaper to compare
--
-- A check is queued whenever pulse.keys stops being empty, and each check that passes empties it.
-- So if RESET ALL hides changes, one check finds no keys and fails.
--
-- The server initializes every expression anew in each transaction, so the path of a transaction
-- with one change has as few as possible. An assignment costs less than PERFORM.

-- After SET CONSTRAINTS ALL IMMEDIATE, the check runs at once, and so only a trigger may call this
-- directly. It has no search_path of its own, so every name must be qualified.
CREATE OR REPLACE FUNCTION pulse.insert_guard_row() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET enable_seqscan = off AS $$
DECLARE
  guard_row pg_catalog.tid;
BEGIN
  INSERT INTO pulse.commit_guard VALUES ('') RETURNING ctid INTO guard_row;
  DELETE FROM pulse.commit_guard WHERE ctid OPERATOR(pg_catalog.=) guard_row;
END $$;

CREATE OR REPLACE FUNCTION pulse.queue_commit_check() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET CONSTRAINTS pulse.check_commit DEFERRED;
  PERFORM pulse.insert_guard_row();
END $$;

-- Part of a transaction's first change. The lock shows the transaction to has_ended in a copy of
-- this database on the same server. Any role can hold that lock exclusively, so the transaction
-- then takes another one with the same upper half.
CREATE OR REPLACE FUNCTION pulse.record_attachment(source_id bigint, cluster_id bigint) RETURNS text LANGUAGE sql
RETURN concat(set_config('pulse.cluster_id', cluster_id::text, true),
  CASE WHEN NOT pg_try_advisory_xact_lock_shared(source_id)
    THEN pg_advisory_xact_lock_shared(source_id # (pulse.generate_id() & 4294967295)) END);

-- Records a change. NULL row_keys, or more than about 1,000 keys in total, stand for all rows.
CREATE OR REPLACE FUNCTION pulse.record_change(table_key bigint, row_keys bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  max_length CONSTANT int := 20480;
  keys text := current_setting('pulse.keys', true);
  unused text;
  key bigint;
BEGIN
  IF (keys <> '') IS NOT TRUE THEN
    unused := set_config('pulse.keys',
      concat(' ', array_to_string(coalesce(row_keys, ARRAY[~table_key]) || table_key, ' '), ' '), true);
    PERFORM pulse.record_attachment(source_id, cluster_id) FROM pulse.installation;
    unused := pulse.queue_commit_check();
    RETURN;
  END IF;
  -- A maintenance command undoes its settings, and so would lose keys. Only there does UNLISTEN fail.
  -- For a first change, the server itself refuses to queue the check.
  BEGIN
    UNLISTEN pulse_unused_channel;
  EXCEPTION WHEN insufficient_privilege THEN
    RAISE EXCEPTION 'a function cannot change a table that Pulse Cache tracks during REFRESH MATERIALIZED VIEW, CREATE INDEX or another maintenance command'
      USING ERRCODE = 'feature_not_supported', HINT = 'Make the change in a separate statement.';
  END;
  IF row_keys IS NULL OR octet_length(keys) > max_length THEN
    row_keys := ARRAY[~table_key];
  END IF;
  FOREACH key IN ARRAY row_keys || table_key LOOP
    IF strpos(keys, ' ' || key::text || ' ') = 0 THEN
      keys := set_config('pulse.keys', ' ' || key::text || keys, true);
    ELSIF key = ~table_key THEN
      RETURN;
    END IF;
  END LOOP;
END $$;

-- Returns "TRANSACTION_ID KEY...", the text that a receipt covers.
CREATE OR REPLACE FUNCTION pulse.format_changes() RETURNS text LANGUAGE sql
RETURN pg_current_xact_id()::text || rtrim(current_setting('pulse.keys', true));

-- Returns "TRANSACTION_ID +GENERATION KEY...". A sidecar of version 0.3 takes the generation for one
-- more key, and so its receipt covers this text.
CREATE OR REPLACE FUNCTION pulse.format_changes_with_generation() RETURNS text LANGUAGE sql
RETURN concat(pg_current_xact_id(), ' +' || nullif(current_setting('pulse.generation', true), ''),
  rtrim(current_setting('pulse.keys', true)));

-- Returns "v2 CLUSTER_ID SERVER_ID AGE_US SOURCE_ID START_ID " and that text, or NULL if no barrier
-- is needed. CLUSTER_ID is 0 while the database is unbound. AGE_US is the transaction's age.
CREATE OR REPLACE FUNCTION pulse.get_changes() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pulse.mark_catalog_changes();
  IF current_setting('pulse.keys', true) <> '' THEN
    PERFORM set_config('pulse.generation', pg_sequence_last_value('pulse.generation')::text, true);
    -- No join: these tables have no statistics, and a large estimate would turn on JIT compilation.
    RETURN (SELECT concat_ws(' ', 'v2', coalesce(cluster_id, 0), pulse.get_server_id(),
                     (extract(epoch FROM clock_timestamp() - now()) * 1000000)::bigint,
                     (SELECT source_id FROM pulse.installation),
                     pulse.get_start_id(), pulse.format_changes_with_generation())
            FROM pulse.binding WHERE is_enforced LIMIT 1);
  END IF;
  RETURN NULL;
END $$;

-- The open transactions that have read the generation for their barrier. They do so with
-- pg_sequence_last_value, which keeps this lock.
CREATE OR REPLACE FUNCTION pulse.list_committing_transactions() RETURNS SETOF xid LANGUAGE sql
SET search_path = pg_catalog, pg_temp AS $$
  SELECT unnest(array_agg(transactionid) FILTER (WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'))
  FROM pg_locks GROUP BY virtualtransaction
  HAVING bool_or(relation = 'pulse.generation'::regclass AND mode = 'RowExclusiveLock'
                 AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND bool_or(relation = 'pulse.commit_guard'::regclass)
$$;

-- A receipt is "CLUSTER_ID:DIGEST".
CREATE OR REPLACE FUNCTION pulse.confirm_barrier(receipt text) RETURNS text LANGUAGE sql
RETURN set_config('pulse.receipt', receipt, true);

CREATE OR REPLACE FUNCTION pulse.get_receipt_cluster_id() RETURNS bigint LANGUAGE sql
RETURN substring(current_setting('pulse.receipt', true), '^(-?[0-9]+):')::bigint;

CREATE OR REPLACE FUNCTION pulse.has_receipt(cluster_id bigint) RETURNS boolean LANGUAGE sql
RETURN current_setting('pulse.receipt', true)
    = cluster_id::text || ':' || encode(sha256(textsend(pulse.format_changes())), 'hex')
  OR current_setting('pulse.receipt', true)
    = cluster_id::text || ':' || encode(sha256(textsend(pulse.format_changes_with_generation())), 'hex');

CREATE OR REPLACE FUNCTION pulse.has_confirmed_changes(cluster_id bigint) RETURNS boolean LANGUAGE sql
RETURN current_setting('pulse.confirmed', true) = cluster_id::text || ':' || pulse.format_changes();

-- No transaction commits inside a trigger, so a check that another trigger fires is not the last.
CREATE OR REPLACE FUNCTION pulse.is_nested_trigger() RETURNS boolean LANGUAGE sql
RETURN pg_trigger_depth() > 1;

-- A later change, by a deferred trigger for example, must queue another check.
CREATE OR REPLACE FUNCTION pulse.finish_check() RETURNS text LANGUAGE sql
RETURN set_config('pulse.keys', '', true) || pulse.require_durable_commit();

-- PostgreSQL 18 runs it as the owner of insert_guard_row, but with the session's search_path. So
-- it must have no unqualified name and no operator. The functions above bind theirs at creation.
CREATE OR REPLACE FUNCTION pulse.check_commit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  binding pulse.binding;
  unused pg_catalog.text;
BEGIN
  -- Attaching truncates this table. So it waits for this transaction, or an older snapshot is empty.
  SELECT * INTO binding FROM pulse.binding;
  IF pulse.has_confirmed_changes(binding.cluster_id) THEN
    unused := pulse.finish_check();
    RETURN NULL;
  ELSIF pulse.is_nested_trigger() THEN
    PERFORM pulse.queue_commit_check();
    RETURN NULL;
  ELSIF binding.cluster_id IS NULL AND binding.is_enforced THEN
    PERFORM pulse.bind_cluster(id, 0) FROM pulse.get_receipt_cluster_id() AS id WHERE pulse.has_receipt(id);
    SELECT * INTO binding FROM pulse.binding;
  END IF;
  IF binding.is_enforced IS NOT FALSE AND pulse.has_receipt(binding.cluster_id) IS NOT TRUE THEN
    RAISE EXCEPTION 'this transaction changed a table that Pulse Cache tracks, or the schema, but did not pass the write barrier of the cluster to which the database is attached'
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the SQL with "pulse postgres exec", or commit through PostgresTracker, the '
          'Spring starter or the sidecar. A procedure or a script cannot commit by itself: remove '
          'its COMMIT. For COPY FROM STDIN, or a view or operator that writes, call '
          'setAutoCommit(false) and commit() on the wrapped connection. After a change, do not run '
          'SET CONSTRAINTS ALL IMMEDIATE or RESET ALL. If the cluster is down, run '
          '"pulse postgres detach". After a restore, run "pulse postgres install".';
  END IF;
  unused := pulse.finish_check();
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass) THEN
    CREATE CONSTRAINT TRIGGER check_commit AFTER INSERT ON pulse.commit_guard
      DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pulse.check_commit();
  END IF;
  -- "pg_restore --disable-triggers" removes ALWAYS.
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass AND tgenabled <> 'A') THEN
    ALTER TABLE pulse.commit_guard ENABLE ALWAYS TRIGGER check_commit;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pulse.record_truncate() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pulse.record_change(TG_ARGV[0]::bigint, NULL);
  RETURN NULL;
END $$;

-- Declares a change that fires no trigger, such as one of a role. It invalidates every result.
CREATE OR REPLACE FUNCTION pulse.mark_schema_changed() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pulse.installation SET schema_version = pg_current_xact_id()
    WHERE schema_version <> pg_current_xact_id();
  PERFORM pulse.record_change(0, '{}');
END $$;

-- Returns whether new snapshots show the outcome of transaction id and, if includes_earlier, of all
-- earlier ones with tracked changes. It tests visibility, since a commit is recorded before it is
-- visible. An id that the server has not assigned was lost in a crash. A standby fails, as it cannot
-- assign an id. system_id is a start id or, in a block of version 2 or 3, a system identifier.
CREATE OR REPLACE FUNCTION pulse.has_ended(system_id bigint, id xid8, includes_earlier boolean)
RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '1500ms' AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE EXCEPTION 'pulse.has_ended needs a new transaction, because an old id hides later ones';
  END IF;
  RETURN (SELECT system_id IN (pulse.get_start_id(), system_identifier) FROM pg_control_system())
    AND (id >= pg_current_xact_id()
         OR CASE WHEN includes_earlier THEN id < pg_snapshot_xmin(pg_current_snapshot()) OR NOT EXISTS (
                   -- A transaction keeps its locks until it is visible.
                   SELECT FROM pg_locks GROUP BY virtualtransaction
                   HAVING bool_or(granted AND age(transactionid) >= age(xid(id)))
                     AND bool_or(relation = 'pulse.commit_guard'::regclass
                                 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                                 OR locktype = 'advisory'
                                 AND classid::bigint = (SELECT (source_id >> 32) & 4294967295 FROM pulse.installation)))
                 ELSE pg_visible_in_snapshot(id, pg_current_snapshot()) END);
END $$;
