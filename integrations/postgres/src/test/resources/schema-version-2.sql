-- The database side of Pulse Cache, part 1 of 5: tables. The parts run in one transaction, are
-- idempotent, and upgrade version 1. They require PostgreSQL 14 or later.
--
-- A key is a 64-bit hash, so a collision can only invalidate too much.
--   0               blocked by DDL that can change the meaning of a query; read with every query
--   table_key       blocked by every change of a table; read by queries that depend on all its rows
--   ~table_key      blocked by changes whose rows are not listed; read with every row key
--   row keys        one per key column and value, hashed by the type's own hash function, so values
--                   that compare equal have the same key

SELECT set_config('pulse.caller_path', current_setting('search_path'), true);
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL pulse.is_installing = on;

CREATE SCHEMA IF NOT EXISTS pulse;

-- Only in version 1.
DROP FUNCTION IF EXISTS pulse.record_ddl, pulse.get_read_keys, pulse.has_enabled_triggers CASCADE;

CREATE OR REPLACE FUNCTION pulse.generate_id() RETURNS bigint LANGUAGE sql
RETURN uuid_hash_extended(gen_random_uuid(), 0);

-- One row, for readers.
CREATE TABLE IF NOT EXISTS pulse.installation AS SELECT pulse.generate_id() AS source_id;
ALTER TABLE pulse.installation
  -- The last transaction that changed the schema or the tracking.
  ADD IF NOT EXISTS schema_version xid8 NOT NULL DEFAULT '0',
  -- The one cluster that may cache. NULL before its first use, and once detaching has begun.
  ADD IF NOT EXISTS cluster_id bigint,
  ADD IF NOT EXISTS is_detached boolean NOT NULL DEFAULT false,
  -- The longest lease.duration of any instance that has cached.
  ADD IF NOT EXISTS lease_ms bigint NOT NULL DEFAULT 0,
  REPLICA IDENTITY FULL;

-- One row, for writers: the cluster whose barrier a commit must pass.
CREATE TABLE IF NOT EXISTS pulse.binding AS SELECT NULL::bigint AS cluster_id, true AS is_enforced;
ALTER TABLE pulse.binding REPLICA IDENTITY FULL;

CREATE TABLE IF NOT EXISTS pulse.tracked_tables (
  relation regclass PRIMARY KEY,
  table_key bigint NOT NULL DEFAULT pulse.generate_id(),
  column_names text[] NOT NULL
);
-- The names, types and collations of the key columns for which the row trigger was generated.
ALTER TABLE pulse.tracked_tables ADD IF NOT EXISTS signature text;

-- Always empty. An insert queues one commit check, which a TRUNCATE trigger could not do itself.
CREATE UNLOGGED TABLE IF NOT EXISTS pulse.commit_guard (guard_id text NOT NULL);

CREATE OR REPLACE FUNCTION pulse.get_version() RETURNS int LANGUAGE sql RETURN 2;

-- Changes when the server may have lost commits: after a restart, a promotion or a restore. No
-- event trigger fires for roles, so it covers those too if any row security policy exists.
CREATE OR REPLACE FUNCTION pulse.get_server_id() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT hashtextextended(concat_ws(' ',
      extract(epoch FROM pg_postmaster_start_time()), oid, 'pulse.installation'::regclass::oid,
      CASE WHEN EXISTS (SELECT FROM pg_policy) THEN concat(
        (SELECT sum(hashtext(grants::text)) FROM pg_auth_members AS grants), ' ',
        (SELECT sum(hashtext(concat(oid, rolsuper, rolbypassrls, rolinherit))) FROM pg_roles
         WHERE rolsuper OR rolbypassrls OR NOT rolinherit)) END), 0)
    FROM pg_database WHERE datname = current_database());
END $$;

-- Binds the database to the first cluster that uses it.
CREATE OR REPLACE FUNCTION pulse.bind_cluster(id bigint, instance_lease_ms bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE pulse.installation SET cluster_id = id WHERE cluster_id IS NULL AND NOT is_detached;
  IF FOUND THEN
    UPDATE pulse.binding SET cluster_id = id;
  END IF;
  UPDATE pulse.installation SET lease_ms = instance_lease_ms
    WHERE cluster_id = id AND lease_ms < instance_lease_ms;
END $$;
-- Part 2 of 5: collects the changes of a transaction, and refuses a commit that skips the barrier.
--
-- A transaction's state is in transaction-local settings, which follow savepoints and, unlike a
-- shared table, cause no serialization failures:
--   pulse.keys      the changed keys, each between spaces
--   pulse.guard_id  identifies the pending commit check, so that RESET ALL cannot hide changes
--   pulse.receipt   the cluster whose barrier the changes have passed, and their digest

CREATE OR REPLACE FUNCTION pulse.queue_commit_check() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  guard_row tid;
BEGIN
  SET CONSTRAINTS pulse.check_commit DEFERRED;
  INSERT INTO pulse.commit_guard
    VALUES (set_config('pulse.guard_id', gen_random_uuid()::text, true))
    RETURNING ctid INTO guard_row;
  DELETE FROM pulse.commit_guard WHERE ctid = guard_row;
END $$;

-- Records a change. NULL row_keys, or more than about 1,000 keys in total, stand for all rows.
CREATE OR REPLACE FUNCTION pulse.record_change(table_key bigint, row_keys bigint[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  max_length CONSTANT int := 20480;
  keys text := coalesce(current_setting('pulse.keys', true), '');
  key bigint;
BEGIN
  IF keys = '' THEN
    PERFORM pulse.queue_commit_check();
    keys := ' ';
  END IF;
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

-- Returns "v2 CLUSTER_ID SERVER_ID AGE_US SOURCE_ID SYSTEM_ID TRANSACTION_ID KEY...", or NULL if no
-- barrier is needed. CLUSTER_ID is 0 while the database is unbound. AGE_US is the transaction's age.
CREATE OR REPLACE FUNCTION pulse.get_changes() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('pulse.keys', true) <> '' THEN
    -- No join: these tables have no statistics, and a large estimate would turn on JIT compilation.
    RETURN (SELECT concat_ws(' ', 'v2', coalesce(cluster_id, 0), pulse.get_server_id(),
                     (extract(epoch FROM clock_timestamp() - now()) * 1000000)::bigint,
                     (SELECT source_id FROM pulse.installation),
                     (pg_control_system()).system_identifier, pulse.format_changes())
            FROM pulse.binding WHERE is_enforced LIMIT 1);
  END IF;
  RETURN NULL;
END $$;

-- A receipt is "CLUSTER_ID:DIGEST".
CREATE OR REPLACE FUNCTION pulse.confirm_barrier(receipt text) RETURNS text LANGUAGE sql
RETURN set_config('pulse.receipt', receipt, true);

CREATE OR REPLACE FUNCTION pulse.check_commit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  receipt text[] := string_to_array(current_setting('pulse.receipt', true), ':');
  is_confirmed boolean := NEW.guard_id = current_setting('pulse.guard_id', true)
    AND receipt[2] = encode(sha256(convert_to(pulse.format_changes(), 'UTF8')), 'hex');
  binding pulse.binding;
BEGIN
  -- Attaching truncates this table. So it waits for this transaction, or an older snapshot is empty.
  SELECT * INTO binding FROM pulse.binding;
  IF is_confirmed AND binding.cluster_id IS NULL THEN
    PERFORM pulse.bind_cluster(receipt[1]::bigint, 0);
    SELECT * INTO binding FROM pulse.binding;
  END IF;
  IF binding.is_enforced IS NOT FALSE
      AND (is_confirmed AND receipt[1] = binding.cluster_id::text) IS NOT TRUE THEN
    RAISE EXCEPTION 'this transaction changed a table that Pulse Cache tracks, or the schema, but did not pass the write barrier of the cluster to which the database is attached'
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the SQL with "pulse postgres exec", or commit through PostgresTracker, the '
          'Spring starter or the sidecar. After a change, do not run SET CONSTRAINTS ALL IMMEDIATE '
          'or RESET ALL. If the cluster is down, run "pulse postgres detach".';
  END IF;
  -- A later change, by a deferred trigger for example, must queue another check.
  PERFORM set_config('pulse.keys', '', true);
  -- A crash could otherwise undo a commit that a cached result has already seen.
  IF current_setting('synchronous_commit') = 'off' THEN
    PERFORM set_config('synchronous_commit', 'on', true);
  END IF;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'pulse.commit_guard'::regclass) THEN
    CREATE CONSTRAINT TRIGGER check_commit AFTER INSERT ON pulse.commit_guard
      DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pulse.check_commit();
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
-- earlier ones. It tests visibility, since a commit is recorded before it is visible. An id that the
-- server has not assigned was lost in a crash. A standby fails, as it cannot assign an id.
CREATE OR REPLACE FUNCTION pulse.has_ended(system_id bigint, id xid8, includes_earlier boolean)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE EXCEPTION 'pulse.has_ended needs a new transaction, because an old id hides later ones';
  END IF;
  RETURN (SELECT system_identifier = system_id FROM pg_control_system())
    AND (id >= pg_current_xact_id()
         OR CASE WHEN includes_earlier THEN id < pg_snapshot_xmin(pg_current_snapshot())
                 ELSE pg_visible_in_snapshot(id, pg_current_snapshot()) END);
END $$;
-- Part 3 of 5: tracked tables, their key columns and their triggers.

CREATE OR REPLACE FUNCTION pulse.get_tracked_table(target regclass) RETURNS pulse.tracked_tables
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables;
BEGIN
  SELECT * INTO tracked FROM pulse.tracked_tables WHERE relation = target;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'table % is not tracked by Pulse Cache', target
      USING HINT = 'Run "pulse postgres track".';
  END IF;
  RETURN tracked;
END $$;

-- Declares a change of a table that fires no trigger.
CREATE OR REPLACE FUNCTION pulse.mark_changed(target regclass) RETURNS void LANGUAGE sql AS $$
  SELECT pulse.record_change((pulse.get_tracked_table(target)).table_key, NULL)
$$;

-- Returns a table and its partitions or inheritance children, at any depth.
CREATE OR REPLACE FUNCTION pulse.list_relations(target regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tree(relation) AS (
    SELECT target::oid
    UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits, tree WHERE inhparent = relation)
  SELECT relation::regclass FROM tree
$$;

-- Returns the tracked table that is target or its nearest ancestor, or NULL.
CREATE OR REPLACE FUNCTION pulse.find_tracked_ancestor(target regclass) RETURNS regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE path(ancestor, depth) AS (
    SELECT target::oid, 0
    UNION ALL SELECT inhparent, depth + 1 FROM pg_catalog.pg_inherits, path WHERE inhrelid = ancestor)
  SELECT relation FROM path JOIN pulse.tracked_tables ON relation::oid = ancestor ORDER BY depth LIMIT 1
$$;

-- Returns whether triggers can see every change of a table's rows.
CREATE OR REPLACE FUNCTION pulse.is_trackable(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT bool_and(relkind IN ('r', 'p') AND relpersistence = 'p' AND (oid = target OR relispartition))
  FROM pulse.list_relations(target) AS member JOIN pg_catalog.pg_class ON oid = member
$$;

-- Returns why changes of the rows of target might go unnoticed, or NULL.
CREATE OR REPLACE FUNCTION pulse.find_table_problem(target regclass) RETURNS text
LANGUAGE sql STABLE SET jit = off AS $$
  SELECT CASE
    WHEN root IS NULL THEN format('%s is not tracked; run "pulse postgres track"', target)
    WHEN NOT pulse.is_trackable(root) THEN
      format('%s is unlogged, or has an inheritance child or a foreign or unlogged partition', root)
    WHEN EXISTS (SELECT FROM pulse.list_relations(root) AS member
                 WHERE (SELECT count(*) FROM pg_catalog.pg_trigger WHERE tgrelid = member
                          AND tgname IN ('pulse_rows', 'pulse_truncate') AND tgenabled = 'A') < 2) THEN
      format('a trigger of %s is missing or disabled; run "pulse postgres track"', root)
    END
  FROM pulse.find_tracked_ancestor(target) AS root
$$;

-- Returns the input type of the hash operator class of a column type, or NULL. It reads only the
-- catalog: evaluating a domain would run its owner's code.
CREATE OR REPLACE FUNCTION pulse.find_key_type(column_type oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE
      WHEN typtype = 'd' THEN pulse.find_key_type(typbasetype)
      WHEN typtype = 'e' THEN 'anyenum'::regtype::oid
      WHEN pg_type.oid = 'varchar'::regtype THEN 'text'::regtype::oid
      ELSE (SELECT opcintype FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod
              JOIN pg_amproc ON (amprocfamily, amproclefttype, amprocnum) = (opcfamily, opcintype, 2)
            WHERE amname = 'hash' AND opcdefault AND opcintype = pg_type.oid)
      END
    FROM pg_type WHERE oid = column_type);
END $$;

-- Returns the columns that can have row keys. A virtual generated column is NULL in a trigger.
CREATE OR REPLACE FUNCTION pulse.list_hashable_columns(target regclass)
RETURNS TABLE (name text, number smallint, signature text) LANGUAGE sql STABLE AS $$
  SELECT attname::text, attnum, concat_ws(' ', quote_ident(attname), atttypid, atttypmod, attcollation)
  FROM pg_catalog.pg_attribute
  WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    AND pulse.find_key_type(atttypid) IS NOT NULL
$$;

-- Returns the columns that lead an index or belong to a primary, unique or foreign key.
CREATE OR REPLACE FUNCTION pulse.list_indexed_columns(target regclass) RETURNS text[]
LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT name FROM pulse.list_hashable_columns(target)
    WHERE number IN (SELECT indkey[0] FROM pg_catalog.pg_index WHERE indrelid = target)
      OR number IN (SELECT unnest(conkey) FROM pg_catalog.pg_constraint
                    WHERE conrelid = target AND contype IN ('p', 'u', 'f')))
$$;

-- Generates the row trigger's function for the key columns that still exist, and added_columns.
CREATE OR REPLACE FUNCTION pulse.refresh_columns(target regclass, added_columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables := pulse.get_tracked_table(target);
  key_columns text[];
  new_signature text;
  row_keys text;
BEGIN
  SELECT coalesce(array_agg(name ORDER BY name), '{}'), coalesce(string_agg(signature, ',' ORDER BY name), '')
    INTO key_columns, new_signature
    FROM pulse.list_hashable_columns(target) WHERE name = ANY (tracked.column_names || added_columns);
  IF new_signature = tracked.signature THEN
    RETURN;
  END IF;
  -- Waits for the writers that collect keys for the previous columns.
  EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', target);
  UPDATE pulse.tracked_tables SET column_names = key_columns, signature = new_signature
    WHERE relation = target;
  -- OLD is NULL for an insert, and NEW for a delete.
  SELECT format('array_remove(ARRAY[%s]::bigint[], NULL)', string_agg(
      format('CASE WHEN %1$s.%2$I IS NOT NULL THEN hash_array_extended(ARRAY[%1$s.%2$I], %3$L) END',
             row_name, column_name, pulse.get_column_seed(tracked.table_key, column_name)), ', '))
    INTO row_keys
    FROM unnest(key_columns) AS column_name, unnest(ARRAY['OLD', 'NEW']) AS row_name;
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.record_rows_%s() RETURNS trigger LANGUAGE plpgsql AS %L',
    to_hex(tracked.table_key),
    format('BEGIN PERFORM pulse.record_change(%L, %s); RETURN NULL; END', tracked.table_key, row_keys));
END $$;

CREATE OR REPLACE FUNCTION pulse.get_column_seed(table_key bigint, column_name text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(column_name COLLATE "C", table_key);

-- Partitions inherit the row trigger, but not the TRUNCATE trigger.
CREATE OR REPLACE FUNCTION pulse.enable_triggers(member regclass, table_key bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_truncate AFTER TRUNCATE ON %s '
    'EXECUTE FUNCTION pulse.record_truncate(%L)', member, table_key);
  EXECUTE format(
    'ALTER TABLE %s ENABLE ALWAYS TRIGGER pulse_rows, ENABLE ALWAYS TRIGGER pulse_truncate', member);
END $$;

-- Follows DDL: forgets dropped tables and columns, and covers exactly the current partitions.
CREATE OR REPLACE FUNCTION pulse.refresh_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  dropped_key bigint;
  former_partition regclass;
BEGIN
  FOR dropped_key IN DELETE FROM pulse.tracked_tables
      WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) RETURNING table_key LOOP
    EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s', to_hex(dropped_key));
  END LOOP;
  PERFORM pulse.refresh_columns(relation, '{}') FROM pulse.tracked_tables;
  PERFORM pulse.enable_triggers(member, table_key)
    FROM pulse.tracked_tables, pulse.list_relations(relation) AS member
    WHERE member <> relation AND pulse.is_trackable(relation)
      AND ARRAY(SELECT tgname::text FROM pg_trigger WHERE tgrelid = member
                  AND tgname IN ('pulse_rows', 'pulse_truncate')) = '{pulse_rows}';
  FOR former_partition IN SELECT tgrelid FROM pg_trigger
      WHERE tgname = 'pulse_truncate' AND pulse.find_tracked_ancestor(tgrelid) IS NULL LOOP
    EXECUTE format('DROP TRIGGER pulse_truncate ON %s', former_partition);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pulse.check_owner(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT pg_has_role(session_user, relowner, 'MEMBER') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role % does not own table %', session_user, target
      USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

-- Tracks a table. Its key columns are the indexed ones, added_columns, and those that it had.
CREATE OR REPLACE FUNCTION pulse.track_table(target regclass, added_columns text[] DEFAULT '{}')
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  invalid_column text := (SELECT unnest(added_columns)
                          EXCEPT SELECT name FROM pulse.list_hashable_columns(target) LIMIT 1);
  key bigint;
BEGIN
  PERFORM pulse.check_owner(target);
  IF EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) OR NOT pulse.is_trackable(target) THEN
    RAISE EXCEPTION 'cannot track %: expected a logged table without inheritance, or the root of a partitioned table', target;
  ELSIF invalid_column IS NOT NULL THEN
    RAISE EXCEPTION 'cannot track column "%" of %: expected a stored column of a scalar type with a hash function',
      invalid_column, target;
  END IF;
  PERFORM set_config('pulse.is_installing', 'on', true);
  INSERT INTO pulse.tracked_tables (relation, column_names) VALUES (target, '{}') ON CONFLICT DO NOTHING;
  key := (pulse.get_tracked_table(target)).table_key;
  PERFORM pulse.refresh_columns(target, added_columns || pulse.list_indexed_columns(target));
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_rows AFTER INSERT OR UPDATE OR DELETE ON %s '
    'FOR EACH ROW EXECUTE FUNCTION pulse.record_rows_%s()', target, to_hex(key));
  PERFORM pulse.enable_triggers(member, key) FROM pulse.list_relations(target) AS member;
  PERFORM set_config('pulse.is_installing', '', true);
  -- Statements are analyzed again. Cached results stay valid, so this needs no barrier.
  UPDATE pulse.installation SET schema_version = pg_current_xact_id();
END $$;

-- The transaction must pass the barrier.
CREATE OR REPLACE FUNCTION pulse.untrack_table(target regclass) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  PERFORM pulse.check_owner(target);
  PERFORM set_config('pulse.is_installing', 'on', true);
  EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s CASCADE',
                 to_hex((pulse.get_tracked_table(target)).table_key));
  DELETE FROM pulse.tracked_tables WHERE relation = target;
  PERFORM pulse.refresh_tables();
  PERFORM set_config('pulse.is_installing', '', true);
  PERFORM pulse.mark_schema_changed();
END $$;
-- Part 4 of 5: whether grants protect the queries of a session.

-- fingerprint covers everything that decides what the text of a statement means. problem is set if
-- grants that were obtained earlier would not protect the session's next query.
CREATE OR REPLACE FUNCTION pulse.get_session(is_auto_commit boolean,
  OUT source_id bigint, OUT server_id bigint, OUT cluster_id bigint, OUT is_detached boolean,
  OUT lease_ms bigint, OUT fingerprint bigint, OUT problem text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  installation pulse.installation;
BEGIN
  SELECT * INTO STRICT installation FROM pulse.installation;
  source_id := installation.source_id;
  server_id := pulse.get_server_id();
  cluster_id := installation.cluster_id;
  is_detached := installation.is_detached;
  lease_ms := installation.lease_ms;
  fingerprint := hashtextextended(concat_ws(' ', source_id, server_id, cluster_id,
    installation.schema_version, quote_ident(current_user), current_schemas(false),
    current_setting('row_security'), current_setting('transform_null_equals')), 0);
  -- Taking a new lock makes the session drop catalog entries that DDL has outdated. A transaction
  -- that holds all its locks already would not. This function releases its lock again.
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);

  IF pg_is_in_recovery() THEN
    problem := 'the server is a standby';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    problem := 'the transaction has uncommitted changes';
  ELSIF NOT is_auto_commit
      AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
    problem := 'the transaction takes its snapshot before the grants';
  ELSIF current_setting('standard_conforming_strings') = 'off' THEN
    problem := 'standard_conforming_strings is off';
  ELSIF pg_my_temp_schema() <> 0 AND EXISTS (SELECT FROM pg_depend
      WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()) THEN
    problem := 'the session has temporary objects';
  ELSIF (SELECT count(*) < 3 FROM pg_event_trigger WHERE evtenabled = 'A'
           AND evtname IN ('pulse_ddl_start', 'pulse_ddl_end', 'pulse_ddl_drop')) THEN
    problem := 'DDL is not tracked; run "pulse postgres install" as a superuser';
  ELSIF NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN
    problem := 'no table is tracked; run "pulse postgres track"';
  END IF;
END $$;

-- Part of the tracked query itself, because a pooler may send each statement to another server.
-- An INFO message reaches the client whatever client_min_messages says.
CREATE OR REPLACE FUNCTION pulse.verify_session(expected_fingerprint bigint, is_auto_commit boolean)
RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
DECLARE
  session record := pulse.get_session(is_auto_commit);
BEGIN
  IF session.problem IS NOT NULL OR session.fingerprint <> expected_fingerprint THEN
    RAISE INFO '%', coalesce(session.problem, 'the server, schema or session changed before the query ran')
      USING ERRCODE = '01PC1';
  END IF;
  RETURN true;
END $$;

-- Makes the server send the rewritten tree of each further statement of this transaction.
CREATE OR REPLACE FUNCTION pulse.begin_analysis() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A commit is visible just before other sessions learn of its catalog changes. Its lock outlasts that.
  IF EXISTS (SELECT FROM pg_locks, pulse.installation WHERE transactionid = xid(schema_version)) THEN
    RETURN;
  END IF;
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);
  BEGIN
    PERFORM set_config('log_min_messages', 'fatal', true);
  EXCEPTION WHEN insufficient_privilege THEN
    NULL; -- The server's log gets the tree too.
  END;
  PERFORM set_config('client_min_messages', 'log', true), set_config('debug_pretty_print', 'off', true),
    set_config('debug_print_rewritten', 'on', true);
END $$;
-- Part 5 of 5: DDL that can change a cached result or its dependencies must pass the barrier. DDL
-- counts as such unless a rule here shows that it cannot. A cached query reads only tracked tables
-- and views, and calls only built-in and C functions.

-- Returns whether a relation or type with this name could hide one that a cached query uses.
CREATE OR REPLACE FUNCTION pulse.can_hide_type(name name, namespace oid) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_type LEFT JOIN pg_class ON pg_class.oid = typrelid
    WHERE typname = name AND typnamespace <> namespace
      AND typnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
      AND (typrelid = 0 OR relkind IN ('v', 'c') OR pulse.find_tracked_ancestor(typrelid) IS NOT NULL))
$$;

CREATE OR REPLACE FUNCTION pulse.can_affect_queries(
  command_tag text, object_type text, class regclass, object oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF command_tag IN ('COMMENT', 'REINDEX', 'REFRESH MATERIALIZED VIEW', 'ALTER DEFAULT PRIVILEGES',
                     'CREATE SCHEMA', 'SECURITY LABEL') THEN
    RETURN false;
  ELSIF command_tag = 'GRANT' THEN
    -- USAGE can add a schema to the effective search_path.
    RETURN object_type = 'SCHEMA' AND EXISTS (SELECT FROM pg_type
      WHERE typcategory <> 'A' AND pulse.can_hide_type(typname, typnamespace));
  END IF;
  RETURN CASE class
    WHEN 'pg_class'::regclass THEN (SELECT
        CASE WHEN root IS NOT NULL -- A new partition is empty.
               THEN command_tag <> 'CREATE TABLE' OR NOT pulse.is_trackable(root)
             WHEN relpersistence = 't' THEN false
             -- Only a new view has a row type that the running transaction wrote.
             WHEN relkind IN ('v', 'c') THEN command_tag NOT LIKE 'CREATE %' OR NOT EXISTS (
               SELECT FROM pg_type, pg_locks
               WHERE pg_type.oid = reltype AND transactionid = pg_type.xmin AND pid = pg_backend_pid())
             ELSE false END
        OR (relpersistence <> 't' AND pulse.can_hide_type(relname, relnamespace))
      FROM pg_class, pulse.find_tracked_ancestor(object) AS root WHERE oid = object)
    WHEN 'pg_type'::regclass THEN (SELECT
        command_tag NOT LIKE 'CREATE %' OR pulse.can_hide_type(typname, typnamespace)
      FROM pg_type WHERE oid = object)
    WHEN 'pg_collation'::regclass THEN command_tag NOT LIKE 'CREATE %' OR (SELECT count(*) > 1
      FROM pg_collation AS changed JOIN pg_collation USING (collname) WHERE changed.oid = object)
    WHEN 'pg_proc'::regclass THEN EXISTS (SELECT
      FROM pg_proc AS changed JOIN pg_proc AS namesake USING (proname)
        JOIN pg_language ON pg_language.oid = namesake.prolang
      WHERE changed.oid = object
        AND (lanname IN ('c', 'internal') OR namesake.pronamespace = 'pg_catalog'::regnamespace))
    WHEN 'pg_policy'::regclass THEN (SELECT pulse.find_tracked_ancestor(polrelid) IS NOT NULL
      FROM pg_policy WHERE oid = object)
    WHEN 'pg_trigger'::regclass THEN (SELECT
        tgname IN ('pulse_rows', 'pulse_truncate') OR pronamespace = 'pulse'::regnamespace
      FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE pg_trigger.oid = object)
    ELSE class::text !~ '^pg_(constraint|statistic_ext|publication|subscription|foreign_|user_mapping)'
    END IS NOT FALSE;
END $$;

CREATE OR REPLACE FUNCTION pulse.handle_ddl_end() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  is_change boolean;
BEGIN
  IF current_setting('pulse.is_installing', true) = 'on'
      OR NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN
    RETURN;
  END IF;
  PERFORM set_config('pulse.is_installing', 'on', true);
  is_change := current_setting('pulse.has_dropped', true) = 'on' OR EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands()
    WHERE pulse.can_affect_queries(command_tag, object_type, classid, objid));
  -- A renamed key column stays one.
  PERFORM pulse.refresh_columns(relation, pulse.list_indexed_columns(relation) || ARRAY(
      SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (objid, objsubid)
        AND NOT column_names <@ ARRAY(SELECT name FROM pulse.list_hashable_columns(relation))))
    FROM pg_event_trigger_ddl_commands() JOIN pulse.tracked_tables ON relation = objid
    WHERE classid = 'pg_class'::regclass AND is_change;
  IF is_change OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands()
      WHERE classid = 'pg_class'::regclass AND pulse.find_tracked_ancestor(objid) IS NOT NULL) THEN
    PERFORM pulse.refresh_tables();
  END IF;
  IF is_change THEN
    PERFORM pulse.mark_schema_changed();
  END IF;
  PERFORM set_config('pulse.is_installing', '', true), set_config('pulse.has_dropped', '', true);
END $$;

-- The catalog no longer describes dropped objects. A tracked table shows by its triggers.
CREATE OR REPLACE FUNCTION pulse.handle_ddl_drop() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_setting('pulse.is_installing', true) IS DISTINCT FROM 'on' AND EXISTS (
      SELECT FROM pg_event_trigger_dropped_objects()
      WHERE (original OR normal OR object_type IN ('trigger', 'table column')) AND NOT is_temporary
        AND CASE object_type
          WHEN 'trigger' THEN address_names[3] IN ('pulse_rows', 'pulse_truncate')
          WHEN 'table column' THEN pulse.find_tracked_ancestor(objid) IS NOT NULL
          ELSE object_type !~ '^(table|table constraint|index|sequence|default value|function|procedure|schema|materialized view|foreign table|statistics object|publication.*|subscription|server|user mapping)$'
          END) THEN
    PERFORM set_config('pulse.has_dropped', 'on', true);
  END IF;
END $$;

-- This command commits before ddl_command_end fires, so no barrier could precede its effect.
CREATE OR REPLACE FUNCTION pulse.handle_ddl_start() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF current_query() ~* '\mdetach\M[^;]*\mconcurrently\M'
      AND (SELECT is_enforced FROM pulse.binding)
      AND EXISTS (SELECT FROM pulse.tracked_tables, pulse.list_relations(relation) AS member
                    JOIN pg_class ON oid = member
                  WHERE relkind = 'p' AND strpos(lower(current_query()), lower(relname)) > 0) THEN
    RAISE EXCEPTION 'DETACH PARTITION CONCURRENTLY cannot pass the write barrier of Pulse Cache'
      USING ERRCODE = 'feature_not_supported',
        HINT = 'Omit CONCURRENTLY, and run the SQL with "pulse postgres exec".';
  END IF;
END $$;

DO $$
DECLARE
  command text;
BEGIN
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_start;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_end;
  DROP EVENT TRIGGER IF EXISTS pulse_ddl_drop;
  CREATE EVENT TRIGGER pulse_ddl_start ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
    EXECUTE FUNCTION pulse.handle_ddl_start();
  CREATE EVENT TRIGGER pulse_ddl_end ON ddl_command_end EXECUTE FUNCTION pulse.handle_ddl_end();
  CREATE EVENT TRIGGER pulse_ddl_drop ON sql_drop EXECUTE FUNCTION pulse.handle_ddl_drop();
  ALTER EVENT TRIGGER pulse_ddl_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER pulse_ddl_end ENABLE ALWAYS;
  ALTER EVENT TRIGGER pulse_ddl_drop ENABLE ALWAYS;
  -- The event triggers run with this role's rights, so no other role may own what they call.
  FOR command IN
      SELECT 'SCHEMA pulse'
      UNION ALL SELECT 'FUNCTION ' || oid::regprocedure FROM pg_proc WHERE pronamespace = 'pulse'::regnamespace
      UNION ALL SELECT 'TABLE ' || oid::regclass FROM pg_class
        WHERE relnamespace = 'pulse'::regnamespace AND relkind = 'r' LOOP
    EXECUTE format('ALTER %s OWNER TO CURRENT_USER', command);
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING 'no query is cached until a superuser runs "pulse postgres install", because DDL is tracked by event triggers';
END $$;

SELECT pulse.refresh_tables();
SELECT pulse.refresh_columns(relation, pulse.list_indexed_columns(relation)) FROM pulse.tracked_tables;
UPDATE pulse.installation SET schema_version = pg_current_xact_id();

GRANT USAGE ON SCHEMA pulse TO PUBLIC;
GRANT SELECT ON pulse.installation, pulse.binding, pulse.tracked_tables TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pulse TO PUBLIC;

SET LOCAL pulse.is_installing = '';
SELECT set_config('search_path', current_setting('pulse.caller_path'), true);
