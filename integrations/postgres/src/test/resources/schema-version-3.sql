-- The database side of Pulse Cache, part 1 of 5: tables. The parts run in one transaction, are
-- idempotent, and upgrade versions 1 and 2. They require PostgreSQL 14 or later.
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

DO $$
DECLARE
  publication name := (SELECT min(pubname::text) FROM pg_publication WHERE puballtables);
BEGIN
  IF publication IS NOT NULL AND to_regnamespace('pulse') IS NULL
      AND current_setting('pulse.allow_publication', true) IS DISTINCT FROM 'on' THEN
    RAISE EXCEPTION 'publication % is FOR ALL TABLES, so a subscriber without the tables of the schema pulse would halt', publication
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Publish a list of tables or schemas. If every consumer accepts new tables, add '
          '"options=-c%20pulse.allow_publication=on" to the JDBC URL of this command.';
  END IF;
END $$;

CREATE SCHEMA IF NOT EXISTS pulse;

-- Only in version 1.
DROP FUNCTION IF EXISTS pulse.record_ddl, pulse.get_read_keys, pulse.has_enabled_triggers CASCADE;

CREATE OR REPLACE FUNCTION pulse.generate_id() RETURNS bigint LANGUAGE sql
RETURN uuid_hash_extended(gen_random_uuid(), 0);

-- One row, for readers.
CREATE TABLE IF NOT EXISTS pulse.installation AS SELECT pulse.generate_id() AS source_id;

-- One row, for writers: the cluster whose barrier a commit must pass.
CREATE TABLE IF NOT EXISTS pulse.binding AS SELECT NULL::bigint AS cluster_id, true AS is_enforced;

CREATE TABLE IF NOT EXISTS pulse.tracked_tables (
  relation regclass PRIMARY KEY,
  table_key bigint NOT NULL DEFAULT pulse.generate_id(),
  column_names text[] NOT NULL
);

-- ALTER TABLE would block every tracked query and commit, even if it changed nothing.
DO $$
BEGIN
  IF to_regprocedure('pulse.get_version()') IS NULL THEN
    ALTER TABLE pulse.installation
      -- The last transaction that changed the schema or the tracking.
      ADD schema_version xid8 NOT NULL DEFAULT '0',
      -- The one cluster that may cache. NULL before its first use, and once detaching has begun.
      ADD cluster_id bigint,
      ADD is_detached boolean NOT NULL DEFAULT false,
      -- The longest lease.duration of any instance that has cached.
      ADD lease_ms bigint NOT NULL DEFAULT 0,
      REPLICA IDENTITY FULL;
    ALTER TABLE pulse.binding REPLICA IDENTITY FULL;
    -- The names, types and collations of the key columns for which the row trigger was generated.
    ALTER TABLE pulse.tracked_tables ADD signature text;
  END IF;
END $$;

-- Always empty. An insert queues one commit check, which a TRUNCATE trigger could not do itself.
-- Only versions 1 and 2 read the column.
CREATE UNLOGGED TABLE IF NOT EXISTS pulse.commit_guard (guard_id text NOT NULL);

CREATE OR REPLACE FUNCTION pulse.get_version() RETURNS int LANGUAGE sql RETURN 3;

-- Changes when the server may have lost commits: after a restart, a promotion or a restore. No
-- event trigger fires for roles or REASSIGN OWNED, so it covers those too if any row security policy
-- exists. An upgrade changes it as well.
CREATE OR REPLACE FUNCTION pulse.get_server_id() RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT hashtextextended(concat_ws(' ', pulse.get_version(),
      extract(epoch FROM pg_postmaster_start_time()), oid, 'pulse.installation'::regclass::oid,
      CASE WHEN EXISTS (SELECT FROM pg_policy) THEN concat_ws(' ',
        (SELECT sum(hashtext(grants::text)) FROM pg_auth_members AS grants),
        (SELECT sum(hashtext(concat(oid, rolsuper, rolbypassrls, rolinherit))) FROM pg_roles
         WHERE rolsuper OR rolbypassrls OR NOT rolinherit),
        (SELECT sum((SELECT hashtext(concat(oid, ' ', relowner)) FROM pg_class WHERE oid = polrelid))
         FROM pg_policy)) END), 0)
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
--   pulse.keys        the changed keys, each between spaces
--   pulse.cluster_id  the cluster to which the database is attached, if any
--   pulse.receipt     the cluster whose barrier the changes have passed, and their digest
--
-- A check is queued whenever pulse.keys stops being empty, and each check that passes empties it.
-- So if RESET ALL hides changes, one check finds no keys and fails.
--
-- The server initializes every expression anew in each transaction, so the path of a transaction
-- with one change has as few as possible. An assignment costs less than PERFORM.

-- It has no search_path of its own, so every name must be qualified.
CREATE OR REPLACE FUNCTION pulse.queue_commit_check() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET enable_seqscan = off AS $$
DECLARE
  guard_row pg_catalog.tid;
BEGIN
  SET CONSTRAINTS pulse.check_commit DEFERRED;
  INSERT INTO pulse.commit_guard VALUES ('') RETURNING ctid INTO guard_row;
  DELETE FROM pulse.commit_guard WHERE ctid OPERATOR(pg_catalog.=) guard_row;
END $$;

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
    PERFORM set_config('pulse.cluster_id', cluster_id::text, true) FROM pulse.installation;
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

CREATE OR REPLACE FUNCTION pulse.get_receipt_cluster_id() RETURNS bigint LANGUAGE sql
RETURN substring(current_setting('pulse.receipt', true), '^(-?[0-9]+):')::bigint;

CREATE OR REPLACE FUNCTION pulse.has_receipt(cluster_id bigint) RETURNS boolean LANGUAGE sql
RETURN current_setting('pulse.receipt', true)
  = cluster_id::text || ':' || encode(sha256(textsend(pulse.format_changes())), 'hex');

-- A later change, by a deferred trigger for example, must queue another check. And a crash must not
-- undo a commit that a cached result has already seen.
CREATE OR REPLACE FUNCTION pulse.finish_check() RETURNS text LANGUAGE sql
RETURN set_config('pulse.keys', '', true) || CASE WHEN current_setting('synchronous_commit') = 'off'
  THEN set_config('synchronous_commit', 'on', true) END;

-- PostgreSQL 18 runs it as the owner of queue_commit_check, but with the session's search_path. So
-- it must have no unqualified name and no operator. The functions above bind theirs at creation.
CREATE OR REPLACE FUNCTION pulse.check_commit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  binding pulse.binding;
  unused pg_catalog.text;
BEGIN
  -- Attaching truncates this table. So it waits for this transaction, or an older snapshot is empty.
  SELECT * INTO binding FROM pulse.binding;
  IF binding.cluster_id IS NULL THEN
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
          '"pulse postgres detach".';
  END IF;
  unused := pulse.finish_check();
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

-- Returns whether DDL on a table can change a tracked one. ALTER TABLE recurses to descendants.
CREATE OR REPLACE FUNCTION pulse.has_tracked_rows(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pulse.find_tracked_ancestor(target) IS NOT NULL OR EXISTS (
    SELECT FROM pulse.list_relations(target) AS member JOIN pulse.tracked_tables ON relation = member)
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
  PERFORM pulse.generate_row_function(target);
END $$;

CREATE OR REPLACE FUNCTION pulse.generate_row_function(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables := pulse.get_tracked_table(target);
  row_keys text;
BEGIN
  -- OLD is NULL for an insert, and NEW for a delete. %I would not quote the keywords of PL/pgSQL.
  SELECT format('array_remove(ARRAY[%s]::bigint[], NULL)', string_agg(
      format('CASE WHEN %1$s."%2$s" IS NOT NULL THEN hash_array_extended(ARRAY[%1$s."%2$s"], %3$L) END',
             row_name, replace(column_name, '"', '""'), pulse.get_column_seed(tracked.table_key, column_name)), ', '))
    INTO row_keys
    FROM unnest(tracked.column_names) AS column_name, unnest(ARRAY['OLD', 'NEW']) AS row_name;
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.record_rows_%s() RETURNS trigger LANGUAGE plpgsql AS %L',
    to_hex(tracked.table_key),
    format('DECLARE unused text; BEGIN unused := pulse.record_change(%L, %s); RETURN NULL; END',
           tracked.table_key, row_keys));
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

-- The row trigger of a partitioned table replaces those of partitions that were tracked by
-- themselves. Moves their key columns to it, and returns whether there were such partitions.
CREATE OR REPLACE FUNCTION pulse.merge_tracked_partitions(target regclass) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  merged pulse.tracked_tables;
BEGIN
  FOR merged IN DELETE FROM pulse.tracked_tables
      WHERE relation IN (SELECT relid FROM pg_partition_tree(target) WHERE level > 0) RETURNING * LOOP
    EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s', to_hex(merged.table_key));
    PERFORM pulse.refresh_columns(target, merged.column_names);
  END LOOP;
  RETURN FOUND;
END $$;

CREATE OR REPLACE FUNCTION pulse.check_owner(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT pg_has_role(session_user, relowner, 'MEMBER') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role % does not own table %', session_user, target
      USING ERRCODE = 'insufficient_privilege';
  -- Hosted databases let an administrator who is no superuser create event triggers.
  ELSIF NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role %, which installed the schema pulse, must be a member of the owner of table %', current_user, target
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
  IF pulse.merge_tracked_partitions(target) THEN
    PERFORM pulse.mark_schema_changed();
  END IF;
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

-- In version 2, get_session had fewer results.
DO $$
BEGIN
  IF to_regproc('pulse.verify_session') IS NOT NULL THEN
    DROP FUNCTION pulse.get_session, pulse.verify_session;
  END IF;
END $$;

-- The settings on which a result can depend. A query over the names would cost several times as much.
DO $$
DECLARE
  names CONSTANT text[] := '{role, search_path, row_security, transform_null_equals, array_nulls,
    standard_conforming_strings, timezone, datestyle, intervalstyle, bytea_output, lc_monetary,
    lc_numeric, lc_time, default_text_search_config}';
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.list_setting_names() RETURNS text[] LANGUAGE sql IMMUTABLE RETURN %L::text[];'
    'CREATE OR REPLACE FUNCTION pulse.list_settings() RETURNS text[] LANGUAGE sql STABLE '
    'RETURN ARRAY[current_user::text COLLATE "default", %s]',
    names, (SELECT string_agg(format('current_setting(%L)', name), ', ') FROM unnest(names[2:]) AS name));
END $$;

-- Changes with the server, the attachment, the schema and the settings.
CREATE OR REPLACE FUNCTION pulse.hash_session(installation pulse.installation) RETURNS bigint
LANGUAGE sql STABLE
RETURN hash_array_extended(pulse.list_settings(), hash_array_extended(current_schemas(false),
  hashfloat8extended(date_part('epoch', pg_postmaster_start_time()),
    hashtextextended(installation.schema_version::text, coalesce(installation.cluster_id, 0)))));

CREATE OR REPLACE FUNCTION pulse.has_temporary_objects() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_depend
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema());
END $$;

-- Returns why grants that were obtained earlier would not protect the session's query, or NULL.
-- If it were less volatile than pg_is_in_recovery, it would be planned at each use, not inlined.
CREATE OR REPLACE FUNCTION pulse.find_session_problem(is_auto_commit boolean) RETURNS text
LANGUAGE sql VOLATILE
RETURN CASE
  WHEN pg_is_in_recovery() THEN 'the server is a standby'
  WHEN pg_current_xact_id_if_assigned() IS NOT NULL THEN 'the transaction has uncommitted changes'
  WHEN NOT is_auto_commit AND current_setting('transaction_isolation') IN ('repeatable read', 'serializable')
    THEN 'the transaction takes its snapshot before the grants'
  WHEN pg_my_temp_schema() <> 0 AND pulse.has_temporary_objects() THEN 'the session has temporary objects'
  END;

-- fingerprint covers everything that decides what the text of a statement means.
CREATE OR REPLACE FUNCTION pulse.get_session(is_auto_commit boolean,
  OUT source_id bigint, OUT server_id bigint, OUT cluster_id bigint, OUT schema_version xid8,
  OUT is_detached boolean, OUT lease_ms bigint, OUT fingerprint bigint, OUT session_hash bigint,
  OUT problem text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  installation pulse.installation;
BEGIN
  -- Taking a new lock makes the session drop catalog entries that DDL has outdated. A transaction
  -- that holds all its locks already would not. This function releases its lock again.
  PERFORM pg_relation_is_updatable('pulse.commit_guard', false);
  SELECT * INTO STRICT installation FROM pulse.installation;
  source_id := installation.source_id;
  server_id := pulse.get_server_id();
  cluster_id := installation.cluster_id;
  schema_version := installation.schema_version;
  is_detached := installation.is_detached;
  lease_ms := installation.lease_ms;
  fingerprint := hashtextextended(concat_ws(' ', source_id, server_id, cluster_id,
    schema_version, quote_ident(current_user), current_schemas(false),
    current_setting('row_security'), current_setting('transform_null_equals')), 0);
  session_hash := pulse.hash_session(installation);
  problem := coalesce(pulse.find_session_problem(is_auto_commit), CASE
    WHEN current_setting('standard_conforming_strings') = 'off' THEN 'standard_conforming_strings is off'
    WHEN (SELECT count(*) < 3 FROM pg_event_trigger WHERE evtenabled = 'A'
            AND evtname IN ('pulse_ddl_start', 'pulse_ddl_end', 'pulse_ddl_drop'))
      THEN 'DDL is not tracked; run "pulse postgres install" as a superuser'
    WHEN NOT EXISTS (SELECT FROM pulse.tracked_tables) THEN 'no table is tracked; run "pulse postgres track"'
    END);
END $$;

-- defaults has "NAME=VALUE" for each setting as RESET would leave it, and for that role's privileges.
CREATE OR REPLACE FUNCTION pulse.get_defaults(OUT changed_settings text[], OUT defaults text[])
LANGUAGE plpgsql AS $$
DECLARE
  settings text[] := pulse.list_settings();
BEGIN
  -- pg_settings is slow, and omits the role. The exception undoes the reset.
  PERFORM set_config(name, NULL, true)
    FROM unnest('{session_authorization}' || pulse.list_setting_names()) AS name;
  SELECT coalesce(array_agg(name) FILTER (WHERE setting <> default_setting), '{}'),
      array_agg(name || '=' || default_setting)
    INTO changed_settings, defaults
    FROM unnest(pulse.list_setting_names(), settings, pulse.list_settings())
      AS entry(name, setting, default_setting);
  defaults := defaults || ('privileges=' || CASE WHEN current_setting('is_superuser') = 'on' THEN 0
    ELSE (SELECT sum(hashoid(oid)) FROM pg_roles WHERE pg_has_role(oid, 'USAGE')) END);
  RAISE SQLSTATE 'PC001';
EXCEPTION WHEN SQLSTATE 'PC001' THEN
  RETURN;
END $$;

-- The OFFSET of a tracked query, which is always 0. It is part of the query, because a pooler may
-- send each statement to another server. An INFO message ignores client_min_messages.
CREATE OR REPLACE FUNCTION pulse.check_session(
  expected_hash bigint, is_auto_commit boolean, installation pulse.installation)
RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL RESTRICTED AS $$
BEGIN
  IF pulse.find_session_problem(is_auto_commit) IS NOT NULL
      OR pulse.hash_session(installation) <> expected_hash THEN
    RAISE INFO '%', coalesce(pulse.find_session_problem(is_auto_commit),
        'the server, schema or session changed before the query ran')
      USING ERRCODE = '01PC1';
  END IF;
  RETURN 0;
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
  -- LIMIT 0 executes nothing, but would not prevent the compilation of an expensive plan.
  PERFORM set_config('jit', 'off', true);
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
             WHEN pulse.has_tracked_rows(object) THEN true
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
  -- DROP OWNED revokes privileges and removes roles from policies, but reports neither.
  is_change := TG_TAG = 'DROP OWNED' OR current_setting('pulse.has_dropped', true) = 'on' OR EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands()
    WHERE pulse.can_affect_queries(command_tag, object_type, classid, objid));
  -- A renamed key column stays one.
  PERFORM pulse.refresh_columns(relation, pulse.list_indexed_columns(relation) || ARRAY(
      SELECT attname::text FROM pg_attribute WHERE (attrelid, attnum) = (objid, objsubid)
        AND NOT column_names <@ ARRAY(SELECT name FROM pulse.list_hashable_columns(relation))))
    FROM pg_event_trigger_ddl_commands(), pulse.list_relations(objid) AS member
      JOIN pulse.tracked_tables ON relation = member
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
          WHEN 'table column' THEN pulse.has_tracked_rows(objid)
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
      AND EXISTS (SELECT FROM pg_class WHERE relkind = 'p'
                    AND strpos(lower(current_query()), lower(relname)) > 0 AND pulse.has_tracked_rows(oid)) THEN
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
  FOR command IN SELECT name FROM (
      SELECT 'SCHEMA pulse', nspowner FROM pg_namespace WHERE nspname = 'pulse'
      UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner FROM pg_proc
        WHERE pronamespace = 'pulse'::regnamespace
      UNION ALL SELECT 'TABLE ' || oid::regclass, relowner FROM pg_class
        WHERE relnamespace = 'pulse'::regnamespace AND relkind = 'r'
      ) AS objects(name, owner_id) WHERE pg_get_userbyid(owner_id) <> current_user LOOP
    EXECUTE format('ALTER %s OWNER TO CURRENT_USER', command);
  END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE EXCEPTION 'role % cannot create the event triggers that track DDL', current_user
    USING ERRCODE = 'insufficient_privilege',
      HINT = 'Run "pulse postgres install" as a superuser. The owner of a table can then track it.';
END $$;

SELECT pulse.refresh_tables();
-- Roots first, since they take over the tracked tables beneath them.
SELECT pulse.merge_tracked_partitions(relation) FROM pulse.tracked_tables
  ORDER BY (SELECT count(*) FROM pg_partition_ancestors(relation));
SELECT pulse.generate_row_function(relation) FROM pulse.tracked_tables;
SELECT pulse.refresh_columns(relation, pulse.list_indexed_columns(relation)) FROM pulse.tracked_tables;
UPDATE pulse.installation SET schema_version = pg_current_xact_id();

GRANT USAGE ON SCHEMA pulse TO PUBLIC;
GRANT SELECT ON pulse.installation, pulse.binding, pulse.tracked_tables TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pulse TO PUBLIC;

SET LOCAL pulse.is_installing = '';
SELECT set_config('search_path', current_setting('pulse.caller_path'), true);
