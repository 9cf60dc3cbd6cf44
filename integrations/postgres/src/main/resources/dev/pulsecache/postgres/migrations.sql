-- Open transactions whose DDL will pass no barrier, although it can affect a query that is analyzed
-- now. No statement is analyzed while there is one, so no result depends on the earlier catalog.

-- The transactions that were open when the event triggers were created. Even their later DDL can
-- skip them, because a session notices new event triggers only when it next takes a lock.
CREATE TABLE IF NOT EXISTS pulse.earlier_transactions (start_id bigint, virtual_id text, PRIMARY KEY (start_id, virtual_id));

-- The transactions that created the event triggers, until the earlier ones have been recorded.
CREATE TABLE IF NOT EXISTS pulse.unrecorded_installations (transaction_id xid8 PRIMARY KEY);

-- A restart replaces the virtual id of a prepared transaction, so it could be any earlier one.
CREATE OR REPLACE FUNCTION pulse.has_recovered_transaction() RETURNS boolean LANGUAGE sql
RETURN EXISTS (SELECT FROM pg_locks JOIN pg_prepared_xacts AS prepared ON prepared.transaction = transactionid
  WHERE starts_with(virtualtransaction, '-1/') AND prepared.database = current_database());

-- Also forgets those that have ended. Runs after an installation, and with each renewal of the lease.
-- The installer's lock outlasts both its commit and its notice to other sessions.
CREATE OR REPLACE FUNCTION pulse.record_earlier_transactions() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM pulse.earlier_transactions) THEN
    DELETE FROM pulse.earlier_transactions WHERE NOT pulse.has_recovered_transaction()
      AND (start_id <> pulse.get_start_id() OR virtual_id NOT IN (SELECT virtualtransaction FROM pg_locks));
  END IF;
  IF NOT EXISTS (SELECT FROM pulse.unrecorded_installations) THEN
    RETURN;
  END IF;
  DELETE FROM pulse.unrecorded_installations
    WHERE NOT EXISTS (SELECT FROM pg_locks WHERE transactionid = xid(transaction_id));
  IF FOUND THEN
    PERFORM pg_stat_clear_snapshot();
    -- Only the workers of autovacuum have no role.
    INSERT INTO pulse.earlier_transactions SELECT pulse.get_start_id(), virtualtransaction FROM pg_locks
      WHERE locktype = 'virtualxid' AND pid IN (SELECT pid FROM pg_stat_activity
          WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid())
        OR transactionid IN (SELECT transaction FROM pg_prepared_xacts WHERE database = current_database())
      ON CONFLICT DO NOTHING;
  END IF;
END $$;

-- Shows other sessions the name and schema of a relation that this transaction has not committed.
CREATE OR REPLACE FUNCTION pulse.try_lock_name(name name, namespace oid) RETURNS boolean LANGUAGE sql
RETURN pg_try_advisory_xact_lock_shared(hashname(name), namespace::int);

-- Describes such a transaction, or returns NULL.
CREATE OR REPLACE FUNCTION pulse.find_open_migration() RETURNS text LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM pulse.unrecorded_installations) THEN
    RETURN 'the schema pulse has just been installed';
  END IF;
  RETURN (WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
    SELECT format('%s has an open transaction that %s', coalesce('process ' || pid, 'pg_prepared_xacts'), cause) FROM (
      SELECT pid, 'began before the schema pulse was installed'
        FROM locks JOIN pulse.earlier_transactions ON virtual_id = virtualtransaction
        WHERE locktype IN ('virtualxid', 'transactionid') AND start_id = pulse.get_start_id()
      UNION ALL SELECT NULL, 'was prepared before the server restarted, and may be older than the schema pulse'
        FROM pulse.earlier_transactions WHERE pulse.has_recovered_transaction()
      UNION ALL SELECT pid, format('could hide %I with a relation of that name', relname)
        FROM locks, pulse.list_cacheable_relations() JOIN pg_class ON oid = id
        WHERE (locktype, objsubid, classid) = ('advisory', 2, hashname(relname)::oid) AND objid <> relnamespace
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) AS migrations(pid, cause)
    LIMIT 1);
END $$;
