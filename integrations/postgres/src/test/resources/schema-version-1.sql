-- The database side of Pulse Cache. Idempotent. Requires PostgreSQL 14 or later.
--
-- A key is a 64-bit hash, so a collision can only invalidate too much. Each tracked table has:
--   table_key       blocked by every change; read by queries that depend on the whole table
--   ~table_key      blocked by changes whose rows are not listed; read with every row key
--   row keys        one per tracked column and value, hashed by the type's own hash function, so
--                   values that compare equal have the same key
--
-- A transaction's state is in transaction-local settings, which follow savepoints and, unlike a
-- shared table, cause no serialization failures:
--   pulse.keys      the changed keys, each between spaces
--   pulse.guard_id  identifies the pending commit check, so that RESET ALL cannot hide changes
--   pulse.receipt   the digest of the changes that have passed the barrier

CREATE SCHEMA IF NOT EXISTS pulse;

CREATE OR REPLACE FUNCTION pulse.generate_id() RETURNS bigint LANGUAGE sql
RETURN uuid_hash_extended(gen_random_uuid(), 0);

CREATE TABLE IF NOT EXISTS pulse.installation AS SELECT pulse.generate_id() AS source_id;

CREATE TABLE IF NOT EXISTS pulse.tracked_tables (
  relation regclass PRIMARY KEY,
  table_key bigint NOT NULL DEFAULT pulse.generate_id(),
  column_names text[] NOT NULL
);

-- Always empty. An insert queues one commit check, which a TRUNCATE trigger could not do itself.
CREATE UNLOGGED TABLE IF NOT EXISTS pulse.commit_guard (guard_id text NOT NULL);

-- Writers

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

-- Returns "SOURCE_ID SYSTEM_ID TRANSACTION_ID KEY...", or NULL if no tracked table has changed.
CREATE OR REPLACE FUNCTION pulse.get_changes() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  keys text := trim(current_setting('pulse.keys', true));
BEGIN
  RETURN (SELECT concat_ws(' ', source_id, system_identifier, pg_current_xact_id(), keys)
          FROM pulse.installation, pg_control_system() WHERE keys <> '');
END $$;

CREATE OR REPLACE FUNCTION pulse.confirm_barrier(receipt text) RETURNS text LANGUAGE sql
RETURN set_config('pulse.receipt', receipt, true);

CREATE OR REPLACE FUNCTION pulse.check_commit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (NEW.guard_id = current_setting('pulse.guard_id', true)
      AND current_setting('pulse.receipt', true)
          = encode(sha256(convert_to(pulse.get_changes(), 'UTF8')), 'hex')) IS NOT TRUE THEN
    RAISE EXCEPTION 'this transaction changed a table that Pulse Cache tracks, but did not pass the write barrier'
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the SQL with "pulse postgres exec", or commit through PostgresTracker, the '
          'Spring starter or the sidecar. After a change, do not run SET CONSTRAINTS ALL IMMEDIATE '
          'or RESET ALL.';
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

-- Declares a change that fires no trigger, such as a new definition of a view on the table.
CREATE OR REPLACE FUNCTION pulse.mark_changed(target regclass) RETURNS void LANGUAGE sql AS $$
  SELECT pulse.record_change((pulse.get_tracked_table(target)).table_key, NULL)
$$;

-- Dropping a table or a partition drops its triggers. By then the catalog no longer says to which
-- tracked table they belonged, so every table counts as changed.
CREATE OR REPLACE FUNCTION pulse.record_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_EVENT = 'sql_drop' THEN
    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'trigger'
                 AND address_names[3] IN ('pulse_rows', 'pulse_truncate')) THEN
      PERFORM pulse.record_change(table_key, NULL) FROM pulse.tracked_tables;
    END IF;
  ELSIF current_setting('pulse.is_installing', true) IS DISTINCT FROM 'on' THEN
    PERFORM pulse.record_change(table_key, NULL)
      FROM pulse.tracked_tables, pg_event_trigger_ddl_commands()
      WHERE classid = 'pg_class'::regclass AND relation IN (objid, pg_partition_root(objid));
  END IF;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'pulse_drop') THEN
    CREATE EVENT TRIGGER pulse_drop ON sql_drop EXECUTE FUNCTION pulse.record_ddl();
    CREATE EVENT TRIGGER pulse_alter ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
      EXECUTE FUNCTION pulse.record_ddl();
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING 'ALTER TABLE and DROP are not tracked, because only a superuser may create event triggers; call pulse.mark_changed(table) in such transactions';
END $$;

-- Readers

CREATE OR REPLACE FUNCTION pulse.has_enabled_triggers(target oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT count(*) = 2 FROM pg_catalog.pg_trigger
          WHERE tgrelid = target AND tgname IN ('pulse_rows', 'pulse_truncate') AND tgenabled = 'A')
    AND (SELECT bool_and(pulse.has_enabled_triggers(inhrelid)) IS NOT FALSE
         FROM pg_catalog.pg_inherits WHERE inhparent = target);
END $$;

-- Returns the keys of the rows in which column_name has one of column_values, or of the whole table
-- if column_name is NULL. uncacheable_reason is set if grants for them would not protect a query
-- that this session runs next.
CREATE OR REPLACE FUNCTION pulse.get_read_keys(
  target regclass, column_name text, column_values text[], is_auto_commit boolean,
  OUT source_id bigint, OUT keys bigint[], OUT uncacheable_reason text)
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  tracked pulse.tracked_tables := pulse.get_tracked_table(target);
  isolation text := current_setting('transaction_isolation');
  column_type text;
BEGIN
  SELECT installation.source_id INTO STRICT source_id FROM pulse.installation;
  IF column_name IS NULL THEN
    keys := ARRAY[tracked.table_key];
  ELSIF column_name = ANY (tracked.column_names) THEN
    SELECT format_type(atttypid, -1)
        || coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation::text, '')
      INTO STRICT column_type
      FROM pg_catalog.pg_attribute WHERE attrelid = target AND attname = column_name::name;
    EXECUTE format(
        'SELECT array_agg(hash_array_extended(ARRAY[value::%s], $2)) FROM unnest($1) AS value',
        column_type)
      INTO keys USING column_values, hashtextextended(column_name, tracked.table_key);
    keys := array_append(keys, ~tracked.table_key);
  ELSE
    RAISE EXCEPTION 'column % of table % is not tracked by Pulse Cache', column_name, target
      USING HINT = 'Run "pulse postgres track".';
  END IF;

  IF pg_is_in_recovery() THEN
    uncacheable_reason := 'the server is a standby';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    uncacheable_reason := 'the transaction has uncommitted changes';
  ELSIF isolation IN ('repeatable read', 'serializable')
      AND NOT (is_auto_commit AND isolation = current_setting('default_transaction_isolation')) THEN
    uncacheable_reason := 'the transaction takes its snapshot before the grants';
  ELSIF NOT pulse.has_enabled_triggers(target) THEN
    uncacheable_reason :=
      format('a trigger of table %s is missing or disabled; run "pulse postgres track"', target);
  END IF;
END $$;

-- Installation

-- Returns a table and its partitions or inheritance children, at any depth.
CREATE OR REPLACE FUNCTION pulse.list_relations(target regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tree(relation) AS (
    SELECT target::oid
    UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits, tree WHERE inhparent = relation)
  SELECT relation::regclass FROM tree
$$;

-- Tracks a table, in addition to any columns that are tracked already.
CREATE OR REPLACE FUNCTION pulse.track_table(target regclass, added_columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables;
  function_name text;
  row_keys text;
  member regclass;
BEGIN
  IF EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) OR EXISTS (
      SELECT FROM pg_class WHERE oid IN (SELECT pulse.list_relations(target))
        AND (relkind NOT IN ('r', 'p') OR relpersistence <> 'p'
             OR (oid <> target AND NOT relispartition))) THEN
    RAISE EXCEPTION 'cannot track %: expected a logged table without inheritance, or the root of a partitioned table', target;
  END IF;
  INSERT INTO pulse.tracked_tables AS existing (relation, column_names)
    VALUES (target, added_columns)
    ON CONFLICT (relation) DO UPDATE
      SET column_names = ARRAY(SELECT DISTINCT unnest(existing.column_names || added_columns))
    RETURNING * INTO tracked;

  -- OLD is NULL for an insert, and NEW for a delete.
  SELECT format('array_remove(ARRAY[%s]::bigint[], NULL)', string_agg(
      format('CASE WHEN num_nonnulls(%1$s.%2$I) = 1 THEN hash_array_extended(ARRAY[%1$s.%2$I], %3$L) END',
             row_name, column_name, hashtextextended(column_name, tracked.table_key)), ', '))
    INTO row_keys
    FROM unnest(tracked.column_names) AS column_name, unnest(ARRAY['OLD', 'NEW']) AS row_name;
  -- Fails now, instead of in every write, if a column is missing or has no hash function.
  EXECUTE (SELECT format('SELECT %s', coalesce(string_agg(
             format('hash_array_extended(ARRAY[(NULL::%s).%I, (NULL::%1$s).%2$I], 0)', target, column_name), ', '), '0'))
           FROM unnest(tracked.column_names) AS column_name);
  function_name := 'pulse.record_rows_' || to_hex(tracked.table_key);
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS %L', function_name,
    format('BEGIN PERFORM pulse.record_change(%L, %s); RETURN NULL; END', tracked.table_key, row_keys));

  PERFORM set_config('pulse.is_installing', 'on', true);
  -- This waits for running writers. Partitions inherit the row trigger, but not the other.
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_rows AFTER INSERT OR UPDATE OR DELETE ON %s '
    'FOR EACH ROW EXECUTE FUNCTION %s()', target, function_name);
  FOR member IN SELECT pulse.list_relations(target) LOOP
    EXECUTE format(
      'CREATE OR REPLACE TRIGGER pulse_truncate AFTER TRUNCATE ON %s '
      'EXECUTE FUNCTION pulse.record_truncate(%L)', member, tracked.table_key);
    EXECUTE format(
      'ALTER TABLE %s ENABLE ALWAYS TRIGGER pulse_rows, ENABLE ALWAYS TRIGGER pulse_truncate', member);
  END LOOP;
  PERFORM set_config('pulse.is_installing', '', true);
END $$;

-- The transaction must pass the barrier, which revokes every result derived from the table.
CREATE OR REPLACE FUNCTION pulse.untrack_table(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  member regclass;
BEGIN
  PERFORM pulse.mark_changed(target);
  FOR member IN SELECT pulse.list_relations(target) LOOP
    EXECUTE format('DROP TRIGGER IF EXISTS pulse_truncate ON %s', member);
  END LOOP;
  EXECUTE format('DROP FUNCTION pulse.record_rows_%s CASCADE',
                 to_hex((pulse.get_tracked_table(target)).table_key));
  DELETE FROM pulse.tracked_tables WHERE relation = target;
END $$;

GRANT USAGE ON SCHEMA pulse TO PUBLIC;
GRANT SELECT ON pulse.installation, pulse.tracked_tables TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pulse TO PUBLIC;
