package main

// PostgreSQL servers on loopback, for anchors and for the merchant's send log.

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

type Database struct {
	dir, host, port string
	server          *exec.Cmd
}

// postgres prepares one of PostgreSQL's programs. They refuse to run as root.
func postgres(program string, args ...string) *exec.Cmd {
	initdb, err := exec.LookPath("initdb")
	if debian := need(filepath.Glob("/usr/lib/postgresql/*/bin/initdb")); err != nil && len(debian) > 0 {
		initdb, err = debian[len(debian)-1], nil
	}
	cmd := exec.Command(filepath.Join(filepath.Dir(need(filepath.EvalSymlinks(need(initdb, err)))), program), args...)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT, Credential: unprivileged()}
	return cmd
}

func unprivileged() *syscall.Credential {
	if os.Getuid() != 0 {
		return nil
	}
	nobody := need(user.Lookup("nobody"))
	return &syscall.Credential{Uid: uint32(need(strconv.Atoi(nobody.Uid))), Gid: uint32(need(strconv.Atoi(nobody.Gid)))}
}

func succeed(cmd *exec.Cmd) {
	if said, err := cmd.CombinedOutput(); err != nil {
		must(fmt.Errorf("%v: %w: %s", cmd, err, said))
	}
}

// NewDatabase starts an empty server.
func (w *Network) NewDatabase(name string) *Database {
	dir := filepath.Join(w.dir, "postgres")
	empty := filepath.Join(dir, "empty")
	if len(w.databases) == 0 {
		must(os.Mkdir(dir, 0o700))
		if owner := unprivileged(); owner != nil {
			must(os.Chmod(w.dir, 0o711))
			must(os.Chown(dir, int(owner.Uid), int(owner.Gid)))
		}
		succeed(postgres("initdb", "--no-sync", "--auth=trust", "--username=lantern", "--wal-segsize=1", empty))
	}
	host, port, _ := net.SplitHostPort(w.address())
	d := &Database{dir: filepath.Join(dir, name), host: host, port: port}
	succeed(exec.Command("cp", "-a", empty, d.dir))
	d.start()
	w.databases = append(w.databases, d)
	return d
}

func (w *Network) removeDatabases() {
	each(w.databases, (*Database).kill)
	must(os.RemoveAll(filepath.Join(w.dir, "postgres")))
}

func (d *Database) url() string {
	return fmt.Sprintf("postgres://lantern@%s:%s/postgres", d.host, d.port)
}

func (d *Database) start() {
	d.server = postgres("postgres", "-D", d.dir, "-h", d.host, "-p", d.port, "-k", "", "-B", "4MB", "-N", "20")
	must(d.server.Start())
	if !await(comeback, func() bool { return postgres("pg_isready", "-d", d.url()).Run() == nil }) {
		must(fmt.Errorf("the PostgreSQL in %s did not start", d.dir))
	}
}

// kill ends the server as a crash does: it replays its log at the next start.
func (d *Database) kill() {
	d.server.Process.Signal(syscall.SIGQUIT)
	d.server.Wait()
}

func (d *Database) empty() {
	const everyTable = `SELECT format('DELETE FROM %I.%I', schemaname, relname) FROM pg_stat_user_tables`
	succeed(postgres("psql", "-X", d.url(), "-c", `DO $$ DECLARE s text; BEGIN FOR s IN `+everyTable+` LOOP EXECUTE s; END LOOP; END $$`))
}

// backUp copies the server's folder, during a short outage.
func (d *Database) backUp() (restore func()) {
	backup := d.dir + "-backup"
	d.kill()
	succeed(exec.Command("cp", "-a", d.dir, backup))
	d.start()
	return func() {
		d.kill()
		must(os.RemoveAll(d.dir))
		must(os.Rename(backup, d.dir))
		d.start()
	}
}
